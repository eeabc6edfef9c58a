// What the language says and simple_switch does otherwise, in a chain too long for a small switch.
// Build: p4c-bm2-ss language.p4 -o language.json --p4runtime-files language.p4info.txtpb
#include <core.p4>
#include <v1model.p4>

@p4runtime_translation("example/vrf", string) type bit<2> vrf_t;
@p4runtime_translation("example/port", string) type bit<9> port_t;
@p4runtime_translation("example/class", 32) type bit<7> class_t;

@controller_header("packet_in")
header to_controller_t { port_t ingress_port; class_t class; }

@controller_header("packet_out")
header from_controller_t { port_t egress_port; class_t class; }

header probe_t {
    bit<20> label;
    bit<4> kind;
    bit<8> by_prefix;
    bit<8> by_kind;
    bit<8> by_priority;
    bit<8> by_vrf;
    bit<8> count;
}

struct headers { from_controller_t from_controller; to_controller_t to_controller; probe_t probe; }
struct metadata { bit<8> step; vrf_t vrf; }
struct sighting_t { bit<20> seen_label; vrf_t seen_vrf; bit<8> one_more; }

parser parse(packet_in packet, out headers hdr, inout metadata meta, inout standard_metadata_t standard) {
    state start { transition select(standard.ingress_port) { 255: from_controller; default: probe; } }
    state from_controller { packet.extract(hdr.from_controller); transition probe; }
    state probe { packet.extract(hdr.probe); transition accept; }
}

control no_checksum(inout headers hdr, inout metadata meta) { apply {} }

control ingress(inout headers hdr, inout metadata meta, inout standard_metadata_t standard) {
    register<bit<8>>(16) counts;
    counter(16, CounterType.packets) seen;
    direct_counter(CounterType.packets) prefix_hits;

    action by_prefix(bit<8> mark) { hdr.probe.by_prefix = mark; }
    action by_kind(bit<8> mark) { hdr.probe.by_kind = mark; meta.step = mark; }
    action by_priority(bit<8> mark) { hdr.probe.by_priority = mark; }
    action by_vrf(bit<8> mark, port_t port) { hdr.probe.by_vrf = mark; standard.egress_spec = (bit<9>) port; }
    action set_vrf(vrf_t vrf) { meta.vrf = vrf; }
    action step() { meta.step = meta.step + 1; }

    table prefixes {
        key = { hdr.probe.label: lpm; }
        actions = { by_prefix; }
        counters = prefix_hits;
        const entries = { 0x12300 &&& 0xfff00: by_prefix(1); 0x45678: by_prefix(2); 0x45679: by_prefix(3); }
    }
    table kinds {
        key = { hdr.probe.kind: exact; }
        actions = { by_kind; }
        entries = { 1: by_kind(1); const 2: by_kind(2); }
        size = 4;
    }
    table priorities {
        key = { hdr.probe.kind: ternary; }
        actions = { by_priority; }
        entries = { priority = 30: 3 &&& 3: by_priority(3); priority = 10: 1 &&& 1: by_priority(1); }
        size = 8;
    }
    table first { key = { meta.step: exact; } actions = { step; } default_action = step; size = 4; }
    table second { key = { meta.step: exact; } actions = { step; } default_action = step; size = 4; }
    table third { key = { meta.step: exact; } actions = { step; } default_action = step; size = 4; }
    table vrfs { key = { hdr.probe.kind: exact; meta.step: ternary; } actions = { set_vrf; } size = 16; }
    table routes { key = { meta.vrf: exact; } actions = { by_vrf; } size = 16; }

    apply {
        standard.egress_spec = 2;
        prefixes.apply();
        kinds.apply();
        priorities.apply();
        first.apply();
        second.apply();
        third.apply();
        vrfs.apply();
        routes.apply();
        counts.read(hdr.probe.count, (bit<32>) hdr.probe.kind);
        hdr.probe.count = hdr.probe.count + 1;
        counts.write((bit<32>) hdr.probe.kind, hdr.probe.count);
        seen.count((bit<32>) hdr.probe.kind);
        digest<sighting_t>(1, { hdr.probe.label, meta.vrf, hdr.probe.count + 1 });
        if (hdr.from_controller.isValid()) {
            standard.egress_spec = (bit<9>) hdr.from_controller.egress_port;
            hdr.probe.by_kind = (bit<8>) (bit<7>) hdr.from_controller.class;
        }
        if (standard.egress_spec == 255) {
            hdr.to_controller.setValid();
            hdr.to_controller.ingress_port = (port_t) standard.ingress_port;
            hdr.to_controller.class = (class_t) 7w5;
        }
    }
}

control egress(inout headers hdr, inout metadata meta, inout standard_metadata_t standard) { apply {} }

control deparse(packet_out packet, in headers hdr) {
    apply { packet.emit(hdr.to_controller); packet.emit(hdr.probe); }
}

V1Switch(parse(), no_checksum(), ingress(), egress(), no_checksum(), deparse()) main;
