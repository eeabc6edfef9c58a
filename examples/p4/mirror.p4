// A small router with port mirroring. Watched packets are also sent to an analyser, as they arrived or as they
// leave, behind a header that says which rule chose them. ARP is flooded by a multicast group.

#include <core.p4>
#include <v1model.p4>

typedef bit<9> Port;

const bit<16> TYPE_IPV4   = 0x0800;
const bit<16> TYPE_ARP    = 0x0806;
const bit<16> TYPE_MIRROR = 0x88b6;  // IEEE 802's second EtherType for local experiments

const bit<32> INGRESS_CLONE = 1;
const bit<32> EGRESS_CLONE  = 2;
const bit<16> ALL_HOSTS     = 1;  // a multicast group
const bit<8>  FOR_ANALYSER  = 1;  // a field list

header ethernet_t {
    bit<48> dst;
    bit<48> src;
    bit<16> ether_type;
}

header mirror_t {
    bit<16> rule;
    bit<6>  unused;
    bit<1>  is_leaving;
    Port    from_port;
    bit<16> ether_type;
}

header ipv4_t {
    bit<32> start;
    bit<32> fragment;
    bit<8>  ttl;
    bit<8>  protocol;
    bit<16> checksum;
    bit<32> src;
    bit<32> dst;
}

struct headers {
    ethernet_t ethernet;
    mirror_t   mirror;
    ipv4_t     ipv4;
}

struct metadata {
    @field_list(FOR_ANALYSER) bit<16> rule;
    @field_list(FOR_ANALYSER) Port    from_port;
    bit<16> next_hop;
    bit<15> leaving_session;
}

parser Parse(packet_in packet, out headers hdr, inout metadata meta, inout standard_metadata_t std) {
    state start {
        packet.extract(hdr.ethernet);
        transition select(hdr.ethernet.ether_type) {
            TYPE_IPV4: ipv4;
            default:   accept;
        }
    }
    state ipv4 {
        packet.extract(hdr.ipv4);
        transition accept;
    }
}

control Verify(inout headers hdr, inout metadata meta) {
    apply {}
}

control Router(inout headers hdr, inout metadata meta, inout standard_metadata_t std) {
    action drop() {
        mark_to_drop(std);
    }
    action via(bit<16> next_hop) {
        meta.next_hop = next_hop;
    }
    table routes {
        key = { hdr.ipv4.dst : lpm; }
        actions = { via; NoAction; }
    }

    action send(Port port, bit<48> mac) {
        std.egress_spec = port;
        hdr.ethernet.dst = mac;
        hdr.ipv4.ttl = hdr.ipv4.ttl - 1;
    }
    table next_hops {
        key = { meta.next_hop : exact; }
        actions = { send; drop; }
        default_action = drop();
    }

    action mirror_arriving(bit<16> rule, bit<15> session) {
        meta.rule = rule;
        clone_preserving_field_list(CloneType.I2E, (bit<32>) session, FOR_ANALYSER);
    }
    action mirror_leaving(bit<16> rule, bit<15> session) {
        meta.rule = rule;
        meta.leaving_session = session;
    }
    table watch {
        key = {
            std.egress_spec   : ternary;
            hdr.ipv4.src      : ternary;
            hdr.ipv4.protocol : ternary;
        }
        actions = { mirror_arriving; mirror_leaving; NoAction; }
    }

    apply {
        meta.from_port = std.ingress_port;
        if (hdr.ipv4.isValid()) {
            routes.apply();
            next_hops.apply();
            watch.apply();
        } else if (hdr.ethernet.ether_type == TYPE_ARP) {
            std.mcast_grp = ALL_HOSTS;
        } else {
            drop();
        }
    }
}

control Output(inout headers hdr, inout metadata meta, inout standard_metadata_t std) {
    counter(512, CounterType.packets) sent;

    apply {
        if (std.instance_type == INGRESS_CLONE || std.instance_type == EGRESS_CLONE) {
            bit<1> is_leaving = (bit<1>) (std.instance_type == EGRESS_CLONE);
            hdr.mirror = { meta.rule, 0, is_leaving, meta.from_port, hdr.ethernet.ether_type };
            hdr.ethernet.ether_type = TYPE_MIRROR;
        } else if (std.mcast_grp != 0 && std.egress_port == std.ingress_port) {
            mark_to_drop(std);
            exit;
        } else if (meta.leaving_session != 0) {
            clone_preserving_field_list(CloneType.E2E, (bit<32>) meta.leaving_session, FOR_ANALYSER);
        }
        sent.count((bit<32>) std.egress_port);
    }
}

control Update(inout headers hdr, inout metadata meta) {
    apply {
        update_checksum(
            hdr.ipv4.isValid(),
            { hdr.ipv4.start, hdr.ipv4.fragment, hdr.ipv4.ttl, hdr.ipv4.protocol, hdr.ipv4.src, hdr.ipv4.dst },
            hdr.ipv4.checksum,
            HashAlgorithm.csum16);
    }
}

control Deparse(packet_out packet, in headers hdr) {
    apply {
        packet.emit(hdr);
    }
}

V1Switch(Parse(), Verify(), Router(), Output(), Update(), Deparse()) main;
