// Each packet names an errand, and shows what came of it. See errands.py. After a change:
//   p4c-bm2-ss errands.p4 -o errands.json, and remove every "source_info" and "program" from that.
#include <core.p4>
#include <v1model.p4>

const bit<8> READ = 0;
const bit<8> METER = 1;
const bit<8> PACKET_IN = 2;
const bit<8> DIGEST = 3;
const bit<8> LOOP = 4;     // `key` is the number of passes that it needs
const bit<8> NOWHERE = 5;

header probe_t {
    bit<336> outer;
    bit<8>   errand;
    bit<8>   key;
    bit<32>  serial;
    bit<32>  cell;
    bit<32>  row;
    bit<8>   colour;
    bit<8>   passes;
    bit<8>   link;
}

struct headers_t { probe_t probe; }
struct metadata_t {}
struct sighting_t { bit<32> serial; }

parser Parse(packet_in packet, out headers_t hdr, inout metadata_t meta, inout standard_metadata_t standard) {
    state start { packet.extract(hdr.probe); transition accept; }
}

control Run(inout headers_t hdr, inout metadata_t meta, inout standard_metadata_t standard) {
    register<bit<32>>(16) cells;
    counter(16, CounterType.packets) reads;
    meter(16, MeterType.packets) allowance;

    action show(bit<32> to) { hdr.probe.row = to; }
    table rows { key = { hdr.probe.key: exact; } actions = { show; } default_action = show(0); size = 16; }

    // Each step needs the one before it, so that a small switch cannot run them all.
    action step(bit<8> to) { hdr.probe.link = to; }
    table first { key = { hdr.probe.link: exact; } actions = { step; } default_action = step(1); size = 16; }
    table second { key = { hdr.probe.link: exact; } actions = { step; } default_action = step(2); size = 16; }
    table third { key = { hdr.probe.link: exact; } actions = { step; } default_action = step(3); size = 16; }
    table fourth { key = { hdr.probe.link: exact; } actions = { step; } default_action = step(4); size = 16; }
    table last { key = { hdr.probe.link: exact; } actions = { step; } default_action = step(5); size = 16; }

    apply {
        hdr.probe.passes = hdr.probe.passes + 1;
        standard.egress_spec = 2;
        if (hdr.probe.errand == READ) {
            cells.read(hdr.probe.cell, (bit<32>) hdr.probe.key);
            reads.count(0);
            rows.apply();
        } else if (hdr.probe.errand == METER) {
            allowance.execute_meter(0, hdr.probe.colour);
        } else if (hdr.probe.errand == PACKET_IN) {
            standard.egress_spec = 255;
        } else if (hdr.probe.errand == DIGEST) {
            digest<sighting_t>(1, { hdr.probe.serial });
        } else if (hdr.probe.errand == NOWHERE) {
            standard.egress_spec = 9;
        }
        first.apply();
        second.apply();
        third.apply();
        fourth.apply();
        last.apply();
    }
}

control Again(inout headers_t hdr, inout metadata_t meta, inout standard_metadata_t standard) {
    apply {
        if (hdr.probe.errand == LOOP && hdr.probe.passes < hdr.probe.key) {
            recirculate_preserving_field_list(0);
        }
    }
}

control NoChecksums(inout headers_t hdr, inout metadata_t meta) { apply {} }

control Deparse(packet_out packet, in headers_t hdr) { apply { packet.emit(hdr.probe); } }

V1Switch(Parse(), NoChecksums(), Run(), Again(), NoChecksums(), Deparse()) main;
