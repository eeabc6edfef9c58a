// Functions of egress.

// Addresses the frame to its next hop, and settles the transport checksums.
control Readdress(PACKET)(SETTINGS) {
    action to_neighbour(Mac mac) { hdr.ethernet.dst = mac; }

    table neighbours { key = { meta.next_hop: exact; } actions = { to_neighbour; } size = 4096; }
    apply {
        neighbours.apply();
        if (HAS(tcp)) { hdr.tcp.checksum = hdr.tcp.checksum + meta.checksum_delta; }
        if (HAS(udp) && meta.checksum_delta != 0) { hdr.udp.checksum = 0; }
    }
}

// Marks a packet by its queue, and limits the window of TCP.
control Remark(PACKET)(SETTINGS) {
    action mark4(bit<6> dscp) { hdr.ipv4.dscp = dscp; }
    action mark6(bit<6> dscp, bit<20> label) {
        hdr.ipv6.dscp = dscp;
        hdr.ipv6.label = label;
    }
    action limit(bit<16> window) { hdr.tcp.window = window; }

    table marks4 { key = { meta.queue: exact; meta.colour: exact; } actions = { mark4; } size = 256; }
    table marks6 { key = { meta.queue: exact; meta.colour: exact; } actions = { mark6; } size = 256; }
    table windows {
        key = { std.egress_port: exact; meta.service_class: exact; }
        actions = { limit; }
        size = 256;
    }
    apply {
        if (HAS(ipv4)) { marks4.apply(); }
        if (HAS(ipv6)) { marks6.apply(); }
        if (HAS(tcp)) { windows.apply(); }
    }
}

// Filters and bills what leaves by each port.
control GuardPorts(PACKET)(SETTINGS) {
    counter(1024, CounterType.packets_and_bytes) usage;

    action bill(bit<10> account) { usage.count((bit<32>) account); }
    action permit() {}
    action deny() { mark_to_drop(std); }

    table rules {
        key = { std.egress_port: ternary; meta.zone: ternary; hdr.ipv4.src: ternary; meta.dst_port: ternary; }
        actions = { permit; deny; }
        size = capacity;
    }
    table accounts {
        key = { std.egress_port: exact; meta.domain: exact; meta.sampled: exact; }
        actions = { bill; }
        size = 4 * capacity;
    }
    apply {
        switch (rules.apply().action_run) {
            deny:    {}
            default: { accounts.apply(); }
        }
    }
}

// Puts a packet in the tunnel that ingress chose: VXLAN over IPv4, or IP in IPv6.
control Encapsulate(PACKET)(SETTINGS) {
    bit<16> length;

    action move_inside() {
        length = hdr.ipv4.isValid() ? hdr.ipv4.length : hdr.ipv6.length + 40;
        hdr.inner_ipv4 = hdr.ipv4;
        hdr.inner_ipv6 = hdr.ipv6;
        hdr.inner_tcp = hdr.tcp;
        hdr.inner_udp = hdr.udp;
        hdr.ipv4.setInvalid();
        hdr.ipv6.setInvalid();
        hdr.tcp.setInvalid();
        hdr.udp.setInvalid();
    }
    action in_vxlan(Ipv4 src, Ipv4 peer) {
        move_inside();
        hdr.inner_ethernet = hdr.ethernet;
        hdr.ethernet.type = TYPE_IPV4;
        hdr.ipv4.setValid();
        hdr.ipv4 = {4, 5, 0, 0, length + 50, 0, 2, 0, 64, PROTO_UDP, 0, src, peer};
        hdr.udp.setValid();
        hdr.udp = {meta.src_port | 0xc000, PORT_VXLAN, length + 30, 0};
        hdr.vxlan.setValid();
        hdr.vxlan = {8, 0, 0, 0};
        meta.tunnel = VXLAN;
    }
    action in_ipv6(Ipv6 peer) {
        move_inside();
        hdr.ethernet.type = TYPE_IPV6;
        hdr.ipv6.setValid();
        hdr.ipv6 = {6, 0, 0, 0, length, hdr.inner_ipv4.isValid() ? PROTO_IPV4 : PROTO_IPV6, 64, 0, peer};
        meta.tunnel = IP_IN_IP;
    }
    action set_vni(bit<24> vni) { hdr.vxlan.vni = vni; }
    action set_source(Ipv6 src) { hdr.ipv6.src = src; }

    table tunnels { key = { meta.egress_tunnel: exact; } actions = { in_vxlan; in_ipv6; } size = 1024; }
    table networks { key = { meta.domain: exact; } actions = { set_vni; } size = 4096; }
    table sources { key = { meta.vrf: exact; } actions = { set_source; } size = 1024; }
    apply {
        if (meta.egress_tunnel != 0 && meta.tunnel == NO_TUNNEL && !hdr.service.isValid()) {
            switch (tunnels.apply().action_run) {
                in_vxlan: { networks.apply(); }
                in_ipv6:  { sources.apply(); }
            }
        }
    }
}

// Ends egress: gives the frame its port's address, and a tag or a label where the port wants one.
control Release(PACKET)(SETTINGS) {
    action from_port(Mac mac) { hdr.ethernet.src = mac; }
    action drop() { mark_to_drop(std); }
    action tag(bit<12> vid) {
        hdr.vlan.setValid();
        hdr.vlan = {meta.queue, 0, vid, hdr.ethernet.type};
        hdr.ethernet.type = TYPE_VLAN;
    }
    action push_label(bit<20> label) {
        hdr.mpls.setValid();
        hdr.mpls = {label, meta.queue, 1, 64};
        hdr.ethernet.type = TYPE_MPLS;
    }

    table addresses {
        key = { std.egress_port: exact; }
        actions = { from_port; drop; }
        default_action = drop;
    }
    table framing {
        key = { std.egress_port: exact; meta.domain: exact; }
        actions = { tag; push_label; }
        size = 4 * capacity;
    }
    apply {
        addresses.apply();
        if (!hdr.service.isValid()) {
            framing.apply();
        }
    }
}
