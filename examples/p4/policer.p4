// Holds each customer to the rate that it pays for. Traffic within the committed rate passes as it is, traffic
// up to the peak rate is marked for lower effort, and the rest is dropped.

#include <core.p4>
#include <v1model.p4>

const bit<16> TYPE_IPV4    = 0x0800;
const bit<6>  LOWER_EFFORT = 1;  // the DSCP of RFC 8622

header ethernet_t {
    bit<48> dst;
    bit<48> src;
    bit<16> ether_type;
}

header ipv4_t {
    bit<8>  version_and_length;
    bit<6>  dscp;
    bit<2>  ecn;
    bit<16> total_length;
    bit<32> fragment;
    bit<16> ttl_and_protocol;
    bit<16> checksum;
    bit<32> src;
    bit<32> dst;
}

struct headers {
    ethernet_t ethernet;
    ipv4_t     ipv4;
}

struct metadata {
    bit<16> customer;
    bit<2>  colour;
    bit<16> next_hop;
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

control Policer(inout headers hdr, inout metadata meta, inout standard_metadata_t std) {
    meter(256, MeterType.bytes) allowances;

    action drop() {
        mark_to_drop(std);
    }
    action belongs_to(bit<16> customer) {
        meta.customer = customer;
    }
    table customers {
        key = { hdr.ipv4.src : lpm; }
        actions = { belongs_to; NoAction; }
    }

    action police(bit<8> allowance) {
        allowances.execute_meter((bit<32>) allowance, meta.colour);
    }
    table contracts {
        key = { meta.customer : exact; }
        actions = { police; NoAction; }
    }

    action pass() {}
    action demote() {
        hdr.ipv4.dscp = LOWER_EFFORT;
    }
    table verdicts {
        key = { meta.colour : exact; }
        actions = { pass; demote; drop; }
        const entries = {
            V1MODEL_METER_COLOR_GREEN:  pass();
            V1MODEL_METER_COLOR_YELLOW: demote();
        }
        const default_action = drop();
    }

    action via(bit<16> next_hop) {
        meta.next_hop = next_hop;
    }
    table routes {
        key = {
            hdr.ipv4.dst  : lpm;
            hdr.ipv4.dscp : ternary;
        }
        actions = { via; NoAction; }
    }

    action send(bit<9> port) {
        std.egress_spec = port;
    }
    table next_hops {
        key = { meta.next_hop : exact; }
        actions = { send; drop; }
        default_action = drop();
    }

    apply {
        if (hdr.ipv4.isValid()) {
            customers.apply();
            contracts.apply();
            switch (verdicts.apply().action_run) {
                pass:
                demote: {
                    routes.apply();
                    next_hops.apply();
                }
            }
        } else {
            drop();
        }
    }
}

control Output(inout headers hdr, inout metadata meta, inout standard_metadata_t std) {
    apply {}
}

control Update(inout headers hdr, inout metadata meta) {
    apply {
        update_checksum(
            hdr.ipv4.isValid(),
            { hdr.ipv4.version_and_length, hdr.ipv4.dscp, hdr.ipv4.ecn, hdr.ipv4.total_length, hdr.ipv4.fragment,
              hdr.ipv4.ttl_and_protocol, hdr.ipv4.src, hdr.ipv4.dst },
            hdr.ipv4.checksum,
            HashAlgorithm.csum16);
    }
}

control Deparse(packet_out packet, in headers hdr) {
    apply {
        packet.emit(hdr);
    }
}

V1Switch(Parse(), Verify(), Policer(), Output(), Update(), Deparse()) main;
