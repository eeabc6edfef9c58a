// Functions that rewrite addresses and ports. Each adds what it changed to `checksum_delta`, which egress
// applies to the TCP checksum once. These sums drop their carries, since no host reads the packets.

#define FOLDED(address) (address[31:16] + address[15:0])

// Source NAT: a known session keeps its binding, and a new one draws from its subscriber's pool.
control TranslateSource(PACKET)(SETTINGS) {
    action bind(Ipv4 src, bit<16> src_port) {
        meta.new_address = src;
        meta.new_port = src_port;
    }
    action draw(Ipv4 src, bit<8> block) {
        meta.new_address = src;
        meta.new_port = block ++ meta.src_port[7:0];
    }
    action exempt() {}
    action rewrite() {
        meta.checksum_delta = meta.checksum_delta + FOLDED(hdr.ipv4.src) - FOLDED(meta.new_address)
                              + meta.src_port - meta.new_port;
        hdr.ipv4.src = meta.new_address;
        meta.src_port = meta.new_port;
    }

    table exemptions {
        key = { meta.zone: ternary; hdr.ipv4.dst: ternary; meta.dst_port: ternary; }
        actions = { exempt; }
        size = 256;
    }
    table sessions {
        key = { meta.vrf: exact; hdr.ipv4.src: exact; meta.protocol: exact; meta.src_port: exact; }
        actions = { bind; }
        size = 32 * capacity;
    }
    table subscribers { key = { meta.vrf: exact; hdr.ipv4.src: lpm; } actions = { draw; } size = capacity; }
    apply {
        if (HAS(ipv4) && (meta.trusted == 1 || exemptions.apply().miss)) {
            if (sessions.apply().hit || subscribers.apply().hit) {
                rewrite();
                if (HAS(tcp)) { hdr.tcp.src = meta.src_port; }
                if (HAS(udp)) { hdr.udp.src = meta.src_port; }
            }
        }
    }
}

// Destination NAT: by address and port, or else by address alone.
control TranslateDestination(PACKET)(SETTINGS) {
    action to_address(Ipv4 dst) {
        meta.checksum_delta = meta.checksum_delta + FOLDED(hdr.ipv4.dst) - FOLDED(dst);
        hdr.ipv4.dst = dst;
    }
    action to_service(Ipv4 dst, bit<16> dst_port) {
        to_address(dst);
        meta.checksum_delta = meta.checksum_delta + meta.dst_port - dst_port;
        meta.dst_port = dst_port;
    }

    table forwardings {
        key = { hdr.ipv4.dst: exact; meta.protocol: exact; meta.dst_port: exact; }
        actions = { to_service; }
        size = 8 * capacity;
    }
    table floating {
        key = { meta.vrf: exact; hdr.ipv4.dst: exact; }
        actions = { to_address; }
        size = 8 * capacity;
    }
    apply {
        if (HAS(ipv4) && meta.tunnel == NO_TUNNEL) {
            if (forwardings.apply().hit) {
                if (HAS(tcp)) { hdr.tcp.dst = meta.dst_port; }
                if (HAS(udp)) { hdr.udp.dst = meta.dst_port; }
            } else {
                floating.apply();
            }
        }
    }
}

// Swaps the prefixes of IPv6 addresses.
control TranslatePrefixes(PACKET)(SETTINGS) {
    action set_src(bit<48> prefix, bit<16> adjustment) {
        hdr.ipv6.src[127:80] = prefix;
        hdr.ipv6.src[79:64] = hdr.ipv6.src[79:64] + adjustment;
    }
    action set_dst(Ipv6 dst) { hdr.ipv6.dst[127:64] = dst[127:64]; }

    table outbound { key = { meta.vrf: exact; hdr.ipv6.src: lpm; } actions = { set_src; } size = capacity; }
    table inbound { key = { hdr.ipv6.dst: lpm; } actions = { set_dst; } size = capacity; }
    apply {
        if (HAS(ipv6)) {
            outbound.apply();
            inbound.apply();
        }
    }
}

// NAT64: replaces the IPv6 header with an IPv4 one.
control TranslateToIpv4(PACKET)(SETTINGS) {
    action set_client(Ipv4 src) { meta.new_address = src; }
    action translate(Ipv4 dst) {
        hdr.ipv4.setValid();
        hdr.ipv4 = {4, 5, hdr.ipv6.dscp, hdr.ipv6.ecn, hdr.ipv6.length + 20, 0, 2, 0, hdr.ipv6.ttl,
                    hdr.ipv6.protocol, 0, meta.new_address, dst};
        hdr.ipv6.setInvalid();
        hdr.ethernet.type = TYPE_IPV4;
    }

    table clients {
        key = { meta.vrf: exact; hdr.ipv6.src: exact; }
        actions = { set_client; }
        size = 8 * capacity;
    }
    table servers { key = { hdr.ipv6.dst: exact; } actions = { translate; } size = 4 * capacity; }
    apply {
        if (HAS(ipv6) && !hdr.service.isValid()) {
            if (clients.apply().hit) {
                servers.apply();
            }
        }
    }
}

// A layer-4 load balancer: a known connection keeps its backend, and a new one is hashed to one of the pool.
control Balance(PACKET)(SETTINGS) {
    counter(4096, CounterType.packets_and_bytes) load;

    action set_pool(bit<12> pool) { meta.pool = pool; }
    action set_backend(bit<12> backend) { meta.backend = backend; }
    action to_ipv4(Ipv4 dst) {
        meta.checksum_delta = meta.checksum_delta + FOLDED(hdr.ipv4.dst) - FOLDED(dst);
        hdr.ipv4.dst = dst;
    }
    action to_ipv6(Ipv6 dst) { hdr.ipv6.dst = dst; }
    action directly(Mac mac) { hdr.ethernet.dst = mac; }

    table services4 {
        key = { hdr.ipv4.dst: exact; meta.dst_port: exact; }
        actions = { set_pool; }
        size = 2 * capacity;
    }
    table services6 {
        key = { hdr.ipv6.dst: exact; meta.dst_port: exact; }
        actions = { set_pool; }
        size = capacity;
    }
    table connections {
        key = { meta.pool: exact; meta.flow_hash: exact; }
        actions = { set_backend; }
        size = 64 * capacity;
    }
    table buckets {
        key = { meta.pool: exact; meta.flow_hash[5:0]: exact; }
        actions = { set_backend; }
        size = 16 * capacity;
    }
    table backends4 { key = { meta.backend: exact; } actions = { to_ipv4; directly; } size = 4096; }
    table backends6 { key = { meta.backend: exact; } actions = { to_ipv6; directly; } size = 4096; }
    apply {
        meta.pool = 0;
        meta.backend = 0;
        if (hdr.ipv6.isValid()) {
            services6.apply();
        } else if (HAS(ipv4)) {
            services4.apply();
        }
        if (meta.pool != 0) {
            if (hdr.ipv6.isValid()) {
                hash(meta.flow_hash, HashAlgorithm.crc16, 16w0, {hdr.ipv6.src, meta.src_port}, 32w65536);
            } else {
                hash(meta.flow_hash, HashAlgorithm.crc16, 16w0, {hdr.ipv4.src, meta.src_port}, 32w65536);
            }
            if (connections.apply().miss) {
                buckets.apply();
            }
            if (meta.backend != 0) {
                load.count((bit<32>) meta.backend);
                if (hdr.ipv6.isValid()) {
                    backends6.apply();
                } else {
                    backends4.apply();
                }
            }
        }
    }
}
