// One of each extern that the entries file or a controller sets, in a chain too long for a small switch.
// Build: p4c-bm2-ss externs.p4 -o externs.json --p4runtime-files externs.p4info.txtpb
#include <core.p4>
#include <v1model.p4>

// The program writes what it has found into every field from `row_colour` on.
header frame_t {
    bit<48> address; bit<16> kind; bit<8> cell;
    bit<8> row_colour; bit<8> fixed_colour; bit<8> cell_colour; bit<8> is_special;
    bit<16> preset; bit<16> crc16; bit<32> crc32; bit<32> depth; bit<32> delay_us;
}

struct headers_t { frame_t frame; }
struct metadata_t { bit<8> colour; bit<8> fixed_colour; }
struct stranger_t { bit<48> address; bit<9> port; }
struct alarm_t { int<16> kind; bit<80> wide; }

parser Parse(packet_in packet, out headers_t h, inout metadata_t m, inout standard_metadata_t s) {
    value_set<bit<16>>(4) special_kinds;

    state start {
        packet.extract(h.frame);
        transition select(h.frame.kind) { special_kinds: special; default: accept; }
    }
    state special { m.fixed_colour = 9; transition accept; }
}

control ingress(inout headers_t h, inout metadata_t m, inout standard_metadata_t s) {
    direct_meter<bit<8>>(MeterType.packets) host_rates;
    direct_meter<bit<8>>(MeterType.bytes) fixed_rates;
    meter(4, MeterType.packets) cell_rates;
    register<bit<16>>(4) presets;

    action report() { digest<stranger_t>(1, {h.frame.address, s.ingress_port}); }
    action known(bit<8> offset) { host_rates.read(m.colour); h.frame.row_colour = m.colour + offset; }
    action measured() { fixed_rates.read(m.fixed_colour); }

    table hosts {
        key = { h.frame.address: lpm; }
        actions = { known; report; }
        const default_action = report;
        meters = host_rates;
        support_timeout = true;
        size = 8;
    }
    table fixed {
        key = { h.frame.kind: exact; h.frame.row_colour: ternary; }
        actions = { measured; NoAction; }
        const entries = { (7, _): measured; }
        meters = fixed_rates;
    }

    apply {
        s.egress_spec = 2;
        h.frame.is_special = m.fixed_colour == 9 ? 8w1 : 8w0;
        hosts.apply();
        fixed.apply();
        h.frame.fixed_colour = m.fixed_colour;
        if (h.frame.kind >= 0xff00) {
            digest<alarm_t>(1, {(int<16>) h.frame.kind, h.frame.address ++ h.frame.kind ++ h.frame.kind});
            exit;
        }
        cell_rates.execute_meter((bit<32>) h.frame.cell, h.frame.cell_colour);
        presets.read(h.frame.preset, (bit<32>) h.frame.cell);
        hash(h.frame.crc16, HashAlgorithm.crc16_custom, 16w0, {h.frame.fixed_colour, h.frame.cell_colour}, 32w65536);
        hash(h.frame.crc32, HashAlgorithm.crc32_custom, 32w0, {h.frame.address, h.frame.crc16}, 64w4294967296);
    }
}

control egress(inout headers_t h, inout metadata_t m, inout standard_metadata_t s) {
    action add(bit<32> amount) { h.frame.crc32 = h.frame.crc32 + amount; }

    // These only make the chain longer.
    table first { key = { h.frame.crc32: exact; } actions = { add; } default_action = add(0); size = 8; }
    table second { key = { h.frame.crc32: exact; } actions = { add; } default_action = add(0); size = 8; }
    table third { key = { h.frame.crc32: exact; } actions = { add; } default_action = add(0); size = 8; }

    apply {
        first.apply();
        second.apply();
        third.apply();
        h.frame.depth = (bit<32>) s.enq_qdepth;
        h.frame.delay_us = s.deq_timedelta;
    }
}

control Nothing(inout headers_t h, inout metadata_t m) { apply {} }

control Deparse(packet_out packet, in headers_t h) { apply { packet.emit(h.frame); } }

V1Switch(Parse(), Nothing(), ingress(), egress(), Nothing(), Deparse()) main;
