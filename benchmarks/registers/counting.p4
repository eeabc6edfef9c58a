// Every register adds 1 to a cell, and shows the sum in the packet. tenants.py sets the four switches:
// CHAIN adds a second pair of registers behind a chain of tables, EGRESS adds one in egress,
// MULTICAST sends each packet to two ports, and RECIRCULATE takes each through the program twice.
#include <core.p4>
#include <v1model.p4>

header probe_t {
    bit<112> ethernet;
    bit<32>  serial;
    bit<8>   flow;
    bit<8>   target;
    bit<8>   passes;
    bit<8>   copy;
    bit<16>  early;  // The version, by the first table
    bit<16>  late;   // and by the last.
}

header counts_t {
    bit<32> front_own;
    bit<32> front_all;
    bit<32> back_own;
    bit<32> back_all;
    bit<32> leaving_own;
}

struct headers_t { probe_t probe; counts_t last_pass; counts_t first_pass; }
struct metadata_t { bit<8> link; }

#define COUNT(NAME, CELL) \
    NAME.read(hdr.last_pass.NAME, (bit<32>) (CELL)); \
    hdr.last_pass.NAME = hdr.last_pass.NAME + 1; \
    NAME.write((bit<32>) (CELL), hdr.last_pass.NAME);
#define OWN_CELL (hdr.probe.flow * 4 + hdr.probe.passes * 2)
#define STEP(NAME) table NAME { key = { meta.link: exact; } actions = { step; } default_action = step(1); size = 16; }

parser Parse(packet_in packet, out headers_t hdr, inout metadata_t meta, inout standard_metadata_t standard) {
    state start {
        packet.extract(hdr.probe);
        packet.extract(hdr.last_pass);
        packet.extract(hdr.first_pass);
        transition accept;
    }
}

control Run(inout headers_t hdr, inout metadata_t meta, inout standard_metadata_t standard) {
    register<bit<32>>(256) front_own;
    register<bit<32>>(1) front_all;
    action begin(bit<16> version) {
        COUNT(front_own, OWN_CELL)
        COUNT(front_all, 0)
        hdr.probe.early = version;
        meta.link = (bit<8>) hdr.last_pass.front_own;  // The chain cannot begin before the count.
    }
    table front { key = { hdr.probe.flow: exact; } actions = { begin; } default_action = begin(0); size = 16; }

#ifdef CHAIN
    register<bit<32>>(256) back_own;
    register<bit<32>>(1) back_all;
    action step(bit<8> to) { meta.link = to; }
    STEP(first) STEP(second) STEP(third)
#endif
    action end(bit<16> version) {
#ifdef CHAIN
        COUNT(back_own, OWN_CELL)
        COUNT(back_all, 0)
#endif
        hdr.probe.late = version;
#ifdef MULTICAST
        standard.mcast_grp = (bit<16>) hdr.probe.target;
#else
        standard.egress_spec = (bit<9>) hdr.probe.target;
#endif
    }
    table back { key = { meta.link: exact; } actions = { end; } default_action = end(0); size = 16; }

    apply {
        front.apply();
#ifdef CHAIN
        first.apply();
        second.apply();
        third.apply();
#endif
        back.apply();
    }
}

control Leave(inout headers_t hdr, inout metadata_t meta, inout standard_metadata_t standard) {
#ifdef EGRESS
    register<bit<32>>(256) leaving_own;
#endif
    apply {
#ifdef MULTICAST
        hdr.probe.copy = (bit<8>) standard.egress_rid;
#endif
#ifdef EGRESS
        COUNT(leaving_own, OWN_CELL + hdr.probe.copy)
#endif
#ifdef RECIRCULATE
        if (hdr.probe.passes == 0) {
            hdr.first_pass.front_own = hdr.last_pass.front_own;
            hdr.first_pass.front_all = hdr.last_pass.front_all;
            hdr.first_pass.back_own = hdr.last_pass.back_own;
            hdr.first_pass.back_all = hdr.last_pass.back_all;
            hdr.first_pass.leaving_own = hdr.last_pass.leaving_own;
            hdr.probe.passes = 1;
            recirculate_preserving_field_list(0);
        }
#endif
    }
}

control NoChecksums(inout headers_t hdr, inout metadata_t meta) { apply {} }

control Deparse(packet_out packet, in headers_t hdr) {
    apply { packet.emit(hdr.probe); packet.emit(hdr.last_pass); packet.emit(hdr.first_pass); }
}

V1Switch(Parse(), NoChecksums(), Run(), Leave(), NoChecksums(), Deparse()) main;
