// Functions that take headers off and put them on, in ingress.

// Finds the packet's context from its port, and takes off its tag or its label.
control Admit(PACKET)(SETTINGS) {
    action set_port(bit<10> vrf, bit<12> domain, bit<2> service_class, bit<1> trusted) {
        meta.vrf = vrf;
        meta.domain = domain;
        meta.service_class = service_class;
        meta.trusted = trusted;
    }
    action untag(bit<12> domain) {
        meta.domain = domain;
        meta.queue = hdr.vlan.pcp;
        hdr.ethernet.type = hdr.vlan.type;
        hdr.vlan.setInvalid();
    }
    action pop_label(bit<10> vrf) {
        meta.vrf = vrf;
        meta.queue = hdr.mpls.tc;
        hdr.ethernet.type = hdr.ipv4.isValid() ? TYPE_IPV4 : TYPE_IPV6;
        hdr.mpls.setInvalid();
    }
    action drop() { mark_to_drop(std); exit; }

    table ports  { key = { std.ingress_port: exact; } actions = { set_port; drop; } default_action = drop; }
    table labels { key = { hdr.mpls.label: exact; } actions = { pop_label; drop; } default_action = drop; }
    table vlans {
        key = { std.ingress_port: exact; hdr.vlan.vid: exact; }
        actions = { untag; drop; }
        default_action = drop;
        size = 4 * capacity;
    }
    apply {
        ports.apply();
        if (hdr.vlan.isValid()) {
            vlans.apply();
        } else if (hdr.mpls.isValid()) {
            labels.apply();
        }
    }
}

// Ends a VXLAN or IP-in-IP tunnel that is addressed to us, from a peer that we know.
control EndTunnel(PACKET)(SETTINGS) {
    action ours() {}
    action deny() { meta.denied = 1; }
    action from_peer(bit<4> zone) { meta.zone = zone; }
    action set_network(bit<10> vrf, bit<12> domain) {
        meta.vrf = vrf;
        meta.domain = domain;
        hdr.ethernet = hdr.inner_ethernet;
        hdr.inner_ethernet.setInvalid();
        hdr.vxlan.setInvalid();
    }
    action unwrap() {
        hdr.ipv4 = hdr.inner_ipv4;
        hdr.ipv6 = hdr.inner_ipv6;
        hdr.tcp = hdr.inner_tcp;
        hdr.udp = hdr.inner_udp;
        hdr.inner_ipv4.setInvalid();
        hdr.inner_ipv6.setInvalid();
        hdr.inner_tcp.setInvalid();
        hdr.inner_udp.setInvalid();
        meta.tunnel = NO_TUNNEL;
    }

    table endpoints { key = { meta.vrf: exact; hdr.ipv4.dst: exact; } actions = { ours; } size = capacity; }
    table peers { key = { hdr.ipv4.src: lpm; } actions = { from_peer; deny; } size = capacity; }
    table networks { key = { hdr.vxlan.vni: exact; } actions = { set_network; } size = 8 * capacity; }
    apply {
        if (meta.tunnel != NO_TUNNEL && HAS(ipv4) && !hdr.service.isValid()) {
            if (endpoints.apply().hit) {
                peers.apply();
                if (meta.tunnel == IP_IN_IP) {
                    unwrap();
                } else if (networks.apply().hit) {
                    unwrap();
                }
                if (hdr.tcp.isValid()) {
                    meta.protocol = PROTO_TCP;
                    meta.src_port = hdr.tcp.src;
                    meta.dst_port = hdr.tcp.dst;
                } else if (hdr.udp.isValid()) {
                    meta.protocol = PROTO_UDP;
                    meta.src_port = hdr.udp.src;
                    meta.dst_port = hdr.udp.dst;
                }
            }
        }
    }
}

// Sends IPv4 to a gateway, inside IPv4. The functions after it see the outer header.
control StartTunnel(PACKET)(SETTINGS) {
    action wrap(Ipv4 dst) {
        hdr.inner_ipv4 = hdr.ipv4;
        hdr.inner_tcp = hdr.tcp;
        hdr.inner_udp = hdr.udp;
        hdr.tcp.setInvalid();
        hdr.udp.setInvalid();
        hdr.ipv4.dst = dst;
        hdr.ipv4.protocol = PROTO_IPV4;
        hdr.ipv4.length = hdr.ipv4.length + 20;
        hdr.ipv4.ttl = 64;
        meta.tunnel = IP_IN_IP;
        meta.protocol = PROTO_IPV4;
    }
    action set_source(Ipv4 src) { hdr.ipv4.src = src; }

    table gateways { key = { meta.vrf: exact; hdr.ipv4.dst: lpm; } actions = { wrap; } size = capacity; }
    table sources { key = { meta.vrf: exact; } actions = { set_source; } }
    apply {
        if (meta.tunnel == NO_TUNNEL && HAS(ipv4)) {
            if (gateways.apply().hit) {
                sources.apply();
            }
        }
    }
}

// Puts a packet on a service path, by a header that later hops count down and the last takes off.
control FollowServicePath(PACKET)(SETTINGS) {
    action enter(bit<24> path, bit<8> index) {
        hdr.service.setValid();
        hdr.service = {path, index, meta.zone ++ meta.domain, hdr.ethernet.type};
        hdr.ethernet.type = TYPE_SERVICE;
    }
    action advance(bit<2> service_class) {
        hdr.service.index = hdr.service.index - 1;
        meta.service_class = service_class;
    }
    action leave() {
        hdr.ethernet.type = hdr.service.type;
        hdr.service.setInvalid();
        meta.domain = hdr.service.context[11:0];
    }

    table hops {
        key = { hdr.service.path: exact; hdr.service.index: exact; }
        actions = { advance; leave; }
        size = 2 * capacity;
    }
    table paths {
        key = { meta.domain: ternary; meta.protocol: ternary; meta.dst_port: range; }
        actions = { enter; }
        size = capacity;
    }
    apply {
        if (hdr.service.isValid()) {
            hops.apply();
        } else {
            paths.apply();
        }
    }
}

// Chooses the tunnel in which egress will send the packet.
control ChooseTunnel(PACKET)(SETTINGS) {
    action by_tunnel(bit<10> tunnel) { meta.egress_tunnel = tunnel; }

    table stations {
        key = { meta.domain: exact; hdr.ethernet.dst: exact; }
        actions = { by_tunnel; }
        size = 16 * capacity;
    }
    table overlay4 { key = { meta.vrf: exact; hdr.ipv4.dst: lpm; } actions = { by_tunnel; } size = capacity; }
    table overlay6 { key = { meta.vrf: exact; hdr.ipv6.dst: lpm; } actions = { by_tunnel; } size = capacity; }
    apply {
        if (stations.apply().miss) {
            if (hdr.ipv6.isValid()) {
                overlay6.apply();
            } else if (HAS(ipv4)) {
                overlay4.apply();
            }
        }
    }
}
