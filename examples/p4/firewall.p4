// A stateful firewall between zones. It is transparent: hosts share one subnet, and keep their addresses.
//
// A policy, by zones, groups of addresses and application, says who may open a connection. Each one
// that is opened goes into a Bloom filter, and what the filter knows is let back in. Nothing ages out
// of the filter, which a real firewall would need.

#include <core.p4>
#include <v1model.p4>

struct metadata {
    bit<3>  from_zone;
    bit<3>  to_zone;
    bit<8>  from_group;
    bit<8>  to_group;
    bit<8>  application;
    bit<8>  rule;
    bit<1>  may_open;
    bit<1>  known;
    bit<16> src_port;
    bit<16> dst_port;
#ifdef WITH_REPUTATION
    bit<2>  reputation;
#endif
}

#include "common.p4"

const bit<32> FILTER_BITS = 65536;

// Sets `known` if the packet answers a connection that was opened, and notes those that may be opened.
control Track(in headers hdr, inout metadata meta) {
    register<bit<1>>(FILTER_BITS) opened_a;
    register<bit<1>>(FILTER_BITS) opened_b;
    bit<16> cell_a;
    bit<16> cell_b;

    action locate(in Address client, in Address server, in bit<16> client_port, in bit<16> server_port) {
        hash(cell_a, HashAlgorithm.crc16, 16w0,
             {client, server, hdr.ipv4.protocol, client_port, server_port}, FILTER_BITS);
        hash(cell_b, HashAlgorithm.crc32, 16w0,
             {client, server, hdr.ipv4.protocol, client_port, server_port}, FILTER_BITS);
    }
    action consult() {
        bit<1> in_a;
        bit<1> in_b;
        opened_a.read(in_a, (bit<32>) cell_a);
        opened_b.read(in_b, (bit<32>) cell_b);
        opened_a.write((bit<32>) cell_a, in_a | meta.may_open);
        opened_b.write((bit<32>) cell_b, in_b | meta.may_open);
        meta.known = in_a & in_b;
    }

    apply {
        if (meta.may_open == 1) {
            locate(hdr.ipv4.src, hdr.ipv4.dst, meta.src_port, meta.dst_port);
        } else {
            locate(hdr.ipv4.dst, hdr.ipv4.src, meta.dst_port, meta.src_port);
        }
        consult();
    }
}

control Firewall(inout headers hdr, inout metadata meta, inout standard_metadata_t std) {
    counter(256, CounterType.packets_and_bytes) rule_hits;
    Track() track;

    action refuse() {
        mark_to_drop(std);
        exit;
    }
    action come_from(bit<3> zone) {
        meta.from_zone = zone;
    }
    action go_to(bit<3> zone, Port port) {
        meta.to_zone = zone;
        std.egress_spec = port;
    }
    action from_group(bit<8> group) {
        meta.from_group = group;
    }
    action to_group(bit<8> group) {
        meta.to_group = group;
    }
    action name_application(bit<8> application) {
        meta.application = application;
    }
    action permit(bit<8> rule) {
        meta.may_open = 1;
        meta.rule = rule;
    }
    action admit() {
        rule_hits.count((bit<32>) meta.rule);
    }
    action mark(bit<6> dscp) {
        hdr.ipv4.dscp = dscp;
    }

    // With one port for each prefix, a broadcast need only go where its target lives.
    table arp_targets {
        key = { hdr.arp.target: lpm; }
        actions = { go_to; refuse; }
        default_action = refuse();
        size = 512;
    }
    table sources {
        key = { std.ingress_port: exact; hdr.ipv4.src: lpm; }
        actions = { come_from; refuse; }
        default_action = refuse();
        size = 512;
    }
    table destinations {
        key = { hdr.ipv4.dst: lpm; }
        actions = { go_to; refuse; }
        default_action = refuse();
        size = 512;
    }
    // Combinations that only scanners send.
    table bad_flags {
        key = { hdr.tcp.flags: ternary; }
        actions = { refuse; }
        const entries = {
            0x00 &&& 0x3f: refuse();  // none
            0x03 &&& 0x03: refuse();  // SYN and FIN
            0x06 &&& 0x06: refuse();  // SYN and RST
            0x29 &&& 0x39: refuse();  // FIN, PSH and URG without ACK
        }
    }
    table source_groups {
        key = { meta.from_zone: exact; hdr.ipv4.src: lpm; }
        actions = { from_group; }
        size = 2048;
    }
    table destination_groups {
        key = { meta.to_zone: exact; hdr.ipv4.dst: lpm; }
        actions = { to_group; }
        size = 2048;
    }
    table applications {
        key = { hdr.ipv4.protocol: exact; meta.dst_port: range; }
        actions = { name_application; }
        size = 512;
    }
    table policy {
        key = {
            meta.from_zone: ternary; meta.from_group: ternary;
            meta.to_zone: ternary; meta.to_group: ternary;
            meta.application: ternary;
        }
        actions = { permit; refuse; }
        size = 4096;
    }
    table verdict {
        key = { meta.may_open: ternary; meta.known: ternary; }
        actions = { admit; refuse; }
        const default_action = refuse();
        const entries = {
            (1, _): admit();
            (_, 1): admit();
        }
    }
    table marking {
        key = {
            meta.application: ternary;
            meta.to_zone: ternary;
#ifdef WITH_REPUTATION
            meta.reputation: ternary;
#endif
        }
        actions = { mark; }
        size = 512;
    }

#ifdef WITH_REPUTATION
    action rate(bit<2> reputation) {
        meta.reputation = reputation;
    }
    table reputations {
        key = { hdr.ipv4.src: lpm; }
        actions = { rate; refuse; }
        size = 4096;
    }
#endif

    apply {
        if (hdr.arp.isValid()) {
            arp_targets.apply();
            return;
        }
        if (hdr.ports.isValid()) {
            meta.src_port = hdr.ports.src;
            meta.dst_port = hdr.ports.dst;
        } else if (hdr.icmp.isValid()) {
            // A ping's identifier stands for both ports, so that the reply finds the request.
            meta.src_port = hdr.icmp.id;
            meta.dst_port = hdr.icmp.id;
        } else {
            refuse();
        }
        sources.apply();
        destinations.apply();
#ifdef WITH_REPUTATION
        reputations.apply();
#endif
        if (hdr.tcp.isValid()) {
            bad_flags.apply();
        }
        source_groups.apply();
        destination_groups.apply();
        applications.apply();
        policy.apply();
        track.apply(hdr, meta);
        verdict.apply();
        marking.apply();
    }
}

V1Switch(Parse(), Verify(), Firewall(), NoEgress(), Checksum(), Deparse()) main;
