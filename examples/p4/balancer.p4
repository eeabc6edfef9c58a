// A layer-4 load balancer that is also its hosts' router.
//
// A packet for a virtual address is hashed to a bucket, the bucket names a backend, and the destination
// is rewritten. Replies get the virtual address back. Buckets are entries, so changing a pool moves only
// the connections in the buckets that changed, and reprograms no switch.

#include <core.p4>
#include <v1model.p4>

struct metadata {
    bit<4>  network;
    bit<8>  service;
    bit<8>  pool;
    bit<4>  bucket;
    bit<10> backend;
    bit<10> next_hop;
    bit<2>  colour;
}

#include "common.p4"

const bit<16> ARP_REQUEST  = 1;
const bit<16> ARP_REPLY    = 2;
const bit<8>  ECHO_REPLY   = 0;
const bit<8>  ECHO_REQUEST = 8;

// Each host's gateway has this address.
const Mac ROUTER_MAC = 0x020000000001;

// Answers ARP for the router's addresses and ping for those and the virtual ones.
control Responder(inout headers hdr, inout standard_metadata_t std, out bool answered) {
    action send_back() {
        hdr.ethernet.dst = hdr.ethernet.src;
        hdr.ethernet.src = ROUTER_MAC;
        std.egress_spec = std.ingress_port;
        answered = true;
    }
    action answer_arp() {
        Address asked = hdr.arp.target;
        hdr.arp.operation = ARP_REPLY;
        hdr.arp.target_mac = hdr.arp.sender_mac;
        hdr.arp.target = hdr.arp.sender;
        hdr.arp.sender_mac = ROUTER_MAC;
        hdr.arp.sender = asked;
        send_back();
    }
    action answer_ping() {
        Address asked = hdr.ipv4.dst;
        hdr.ipv4.dst = hdr.ipv4.src;
        hdr.ipv4.src = asked;
        hdr.icmp.kind = ECHO_REPLY;
        // The sum has fallen by 0x0800, so its complement rises by that, with the carry wrapped round.
        bit<32> raised = (bit<32>) hdr.icmp.checksum + 0x0800;
        hdr.icmp.checksum = raised[15:0] + raised[31:16];
        send_back();
    }

    table gateways {
        key = { hdr.arp.target: exact; }
        actions = { answer_arp; }
        size = 256;
    }
    table own_addresses {
        key = { hdr.ipv4.dst: exact; }
        actions = { answer_ping; }
        size = 1024;
    }

    apply {
        answered = false;
        if (hdr.arp.isValid() && hdr.arp.operation == ARP_REQUEST) {
            gateways.apply();
        } else if (hdr.icmp.isValid() && hdr.icmp.kind == ECHO_REQUEST) {
            own_addresses.apply();
        }
    }
}

// A checksum is the complement of a sum. Summing it with the addresses and ports, and complementing,
// leaves the sum of everything else. Doing so again, after they have changed, gives the new checksum.
// So the payload is never read, and between the two steps the field itself holds all that is needed.
control ToggleAddresses(inout headers hdr) {
    apply {
        if (hdr.tcp.isValid()) {
            hash(hdr.tcp.checksum, HashAlgorithm.csum16, 16w0,
                 {hdr.tcp.checksum, hdr.ipv4.src, hdr.ipv4.dst, hdr.ports.src, hdr.ports.dst}, 32w65536);
        } else if (hdr.udp.checksum != 0) {
            hash(hdr.udp.checksum, HashAlgorithm.csum16, 16w0,
                 {hdr.udp.checksum, hdr.ipv4.src, hdr.ipv4.dst, hdr.ports.src, hdr.ports.dst}, 32w65536);
            // In UDP, 0 means that there is no checksum. 0xffff is the same sum.
            hdr.udp.checksum = hdr.udp.checksum == 0 ? 16w0xffff : hdr.udp.checksum;
        }
    }
}

control Translate(inout headers hdr, inout metadata meta, inout standard_metadata_t std) {
    counter(1024, CounterType.packets_and_bytes) backend_traffic;
    meter(256, MeterType.packets) service_rate;

    action refuse() {
        mark_to_drop(std);
        exit;
    }
    action serve(bit<8> service) {
        meta.service = service;
        service_rate.execute_meter((bit<32>) service, meta.colour);
        hash(meta.bucket, HashAlgorithm.crc32, 4w0,
             {hdr.ipv4.src, hdr.ipv4.dst, hdr.ipv4.protocol, hdr.ports.src, hdr.ports.dst}, 8w16);
    }
    action use_pool(bit<8> pool) {
        meta.pool = pool;
    }
    action use_backend(bit<10> backend) {
        meta.backend = backend;
    }
    action send_to(Address address, bit<16> port) {
        hdr.ipv4.dst = address;
        hdr.ports.dst = port;
        backend_traffic.count((bit<32>) meta.backend);
    }
    action reply_as(Address address, bit<16> port) {
        hdr.ipv4.src = address;
        hdr.ports.src = port;
    }

    table services {
        key = { hdr.ipv4.dst: exact; hdr.ipv4.protocol: exact; hdr.ports.dst: exact; }
        actions = { serve; }
        size = 4096;
    }
    // Chooses by client, for canaries and for turning clients away.
    table pools {
        key = { meta.service: exact; meta.colour: exact; hdr.ipv4.src: lpm; }
        actions = { use_pool; refuse; }
        default_action = refuse();
        size = 2048;
    }
    table buckets {
        key = { meta.pool: exact; meta.bucket: range; }
        actions = { use_backend; refuse; }
        default_action = refuse();
        size = 2048;
    }
    // Stands one backend in for another that fails its health checks.
    table failover {
        key = { meta.backend: exact; }
        actions = { use_backend; }
        size = 1024;
    }
    table backends {
        key = { meta.backend: exact; }
        actions = { send_to; refuse; }
        default_action = refuse();
        size = 1024;
    }
    table replies {
        key = { hdr.ipv4.src: exact; hdr.ipv4.protocol: exact; hdr.ports.src: exact; }
        actions = { reply_as; }
        size = 4096;
    }

    apply {
        ToggleAddresses.apply(hdr);
        if (services.apply().hit) {
            pools.apply();
            buckets.apply();
            failover.apply();
            backends.apply();
        } else {
            replies.apply();
        }
        ToggleAddresses.apply(hdr);
    }
}

control Balancer(inout headers hdr, inout metadata meta, inout standard_metadata_t std) {
    Responder() responder;
    Translate() translate;

    action refuse() {
        mark_to_drop(std);
        exit;
    }
    action join(bit<4> network) {
        meta.network = network;
    }
    action via(bit<10> next_hop) {
        meta.next_hop = next_hop;
        hdr.ipv4.ttl = hdr.ipv4.ttl - 1;
    }
    action forward(Port port, Mac mac) {
        std.egress_spec = port;
        hdr.ethernet.src = ROUTER_MAC;
        hdr.ethernet.dst = mac;
    }

    // A port may send only from its own prefixes.
    table sources {
        key = { std.ingress_port: exact; hdr.ipv4.src: lpm; }
        actions = { join; refuse; }
        default_action = refuse();
        size = 512;
    }
    table routes {
        key = { meta.network: exact; hdr.ipv4.dst: lpm; }
        actions = { via; refuse; }
        default_action = refuse();
        size = 4096;
    }
    table next_hops {
        key = { meta.next_hop: exact; }
        actions = { forward; refuse; }
        default_action = refuse();
        size = 1024;
    }

    apply {
        bool answered;
        responder.apply(hdr, std, answered);
        if (answered) {
            return;
        }
        if (!hdr.ipv4.isValid() || hdr.ipv4.ihl != 5 || hdr.ipv4.ttl <= 1) {
            refuse();
        }
        sources.apply();
        if (hdr.ports.isValid()) {
            translate.apply(hdr, meta, std);
        }
        routes.apply();
        next_hops.apply();
    }
}

V1Switch(Parse(), Verify(), Balancer(), NoEgress(), Checksum(), Deparse()) main;
