// In-band telemetry between sites.
//
// A watched packet gets a stamp with its sites, its application and its number in its flow, from which
// a collector can tell loss and reordering. A count-min sketch finds the heavy sources. A packet that
// comes with a stamp has it counted and removed.

#include <core.p4>
#include <v1model.p4>

struct metadata {
    bit<12> from_site;
    bit<12> to_site;
    bit<8>  application;
    bit<8>  watch;
    bit<32> estimate;
    bit<32> threshold;
}

#define PARSE_STAMPS
#include "common.p4"

const bit<32> FLOWS = 32768;
const bit<32> SKETCH_WIDTH = 4096;

// One row of the sketch: counts the packet's source, and lowers the estimate to that count.
control SketchRow(in headers hdr, inout bit<32> estimate)(HashAlgorithm algorithm) {
    register<bit<32>>(SKETCH_WIDTH) packets;

    action add() {
        bit<32> cell;
        bit<32> seen;
        hash(cell, algorithm, 32w0, {hdr.ipv4.src}, SKETCH_WIDTH);
        packets.read(seen, cell);
        seen = seen + 1;
        packets.write(cell, seen);
        estimate = seen < estimate ? seen : estimate;
    }

    apply {
        add();
    }
}

control Telemetry(inout headers hdr, inout metadata meta, inout standard_metadata_t std) {
    counter(4096, CounterType.packets_and_bytes) stamps_by_site;
    counter(256, CounterType.packets_and_bytes) heavy_by_watch;
    direct_counter(CounterType.packets_and_bytes) site_traffic;
    register<bit<32>>(FLOWS) flow_packets;
    SketchRow(HashAlgorithm.crc16) row_a;
    SketchRow(HashAlgorithm.crc32) row_b;

    action refuse() {
        mark_to_drop(std);
        exit;
    }
    action remove_stamp() {
        stamps_by_site.count((bit<32>) hdr.stamp.from_site);
        hdr.ethernet.ether_type = hdr.stamp.ether_type;
        hdr.stamp.setInvalid();
    }
    action come_from(bit<12> site) {
        meta.from_site = site;
    }
    action go_to(bit<12> site) {
        meta.to_site = site;
    }
    action forward(Port port) {
        std.egress_spec = port;
    }
    action name_application(bit<8> application) {
        meta.application = application;
    }
    action watch(bit<8> id) {
        meta.watch = id;
        meta.estimate = 0xffffffff;
    }
    action set_threshold(bit<32> packets) {
        meta.threshold = packets;
    }
    action add_stamp() {
        bit<32> cell;
        hash(cell, HashAlgorithm.crc32, 32w0,
             {hdr.ipv4.src, hdr.ipv4.dst, hdr.ipv4.protocol, hdr.ports.src, hdr.ports.dst}, FLOWS);
        hdr.stamp.setValid();
        flow_packets.read(hdr.stamp.sequence, cell);
        hdr.stamp.sequence = hdr.stamp.sequence + 1;
        flow_packets.write(cell, hdr.stamp.sequence);
        hdr.stamp.from_site = meta.from_site;
        hdr.stamp.to_site = meta.to_site;
        hdr.stamp.application = meta.application;
        hdr.stamp.ether_type = hdr.ethernet.ether_type;
        hdr.ethernet.ether_type = TYPE_STAMP;
    }

    table source_sites {
        key = { hdr.ipv4.src: lpm; }
        actions = { come_from; }
        size = 4096;
    }
    table destination_sites {
        key = { hdr.ipv4.dst: lpm; }
        actions = { go_to; }
        size = 4096;
    }
    table site_pairs {
        key = { meta.from_site: ternary; meta.to_site: exact; }
        actions = { forward; refuse; }
        default_action = refuse();
        counters = site_traffic;
        size = 2048;
    }
    table applications {
        key = { meta.to_site: ternary; hdr.ipv4.protocol: exact; hdr.ports.dst: range; }
        actions = { name_application; }
        size = 1024;
    }
    table watchlist {
        key = { meta.from_site: ternary; meta.to_site: ternary; meta.application: ternary; }
        actions = { watch; }
        size = 1024;
    }
    table thresholds {
        key = { meta.watch: exact; }
        actions = { set_threshold; }
        default_action = set_threshold(1000000);
        size = 256;
    }

    apply {
        if (!hdr.ipv4.isValid()) {
            refuse();
        }
        source_sites.apply();
        destination_sites.apply();
        site_pairs.apply();
        if (hdr.stamp.isValid()) {
            remove_stamp();
            return;
        }
        applications.apply();
        if (watchlist.apply().hit) {
            thresholds.apply();
            row_a.apply(hdr, meta.estimate);
            row_b.apply(hdr, meta.estimate);
            if (meta.estimate > meta.threshold) {
                heavy_by_watch.count((bit<32>) meta.watch);
            }
            add_stamp();
        }
    }
}

V1Switch(Parse(), Verify(), Telemetry(), NoEgress(), Checksum(), Deparse()) main;
