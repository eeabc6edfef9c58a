// __init__.py fills in each name that begins with a dollar sign.
#define V1MODEL_VERSION 20200408
#include <core.p4>
#include <v1model.p4>

error { $errors }
$verdicts
enum mood_t { $moods }
enum side_t { $sides }
typedef $delta delta_t;
struct pair_t { $pair_fields }

header probe_t {
    bit<112> ethernet;
    bit<8> key; bit<8> kind; bit<8> spare; bit<8> sets_cells; int<32> delta;
    bit<8> verdict; bit<8> mood; int<32> cell; bit<8> by_verdict; bit<8> by_delta; bit<8> by_error; bit<8> sets;
}
struct headers_t { probe_t probe; }
struct metadata_t { $enum asked; $enum verdict; delta_t asked_delta; delta_t delta; bit<2> colour; }

parser Parse(packet_in packet, out headers_t hdr, inout metadata_t meta, inout standard_metadata_t standard) {
    value_set<$enum>(4) verdicts;
    value_set<pair_t>(4) pairs;
    state start {
        packet.extract(hdr.probe);
        meta.asked = $first_verdict;
        meta.asked_delta = $asked_delta;
        transition select(hdr.probe.kind) {
            $verdict_cases
            default: sets;
        }
    }
    $verdict_states
    state sets { transition select(meta.asked) { verdicts: has_verdict; default: pair; } }
    state has_verdict { hdr.probe.sets = 1; transition pair; }
    state pair { transition select($pair_keys) { pairs: has_pair; default: check; } }
    state has_pair { hdr.probe.sets = hdr.probe.sets | 4; transition check; }
    state check {
        verify(hdr.probe.spare != 5, error.Odd);
        verify(hdr.probe.spare != 6, error.Odder);
        transition accept;
    }
}

control Lab(inout headers_t hdr, inout metadata_t meta, inout standard_metadata_t standard) {
    register<mood_t, bit<32>>(1) moods;
    register<$cell, bit<32>>(1) cells;
    counter<side_t>(2, CounterType.packets) sides;
    meter<bit<32>>(2, MeterType.$unit) limit;
    direct_meter<bit<2>>(MeterType.$direct_unit) row_limit;
    direct_counter(CounterType.packets) one;
    direct_counter(CounterType.packets) two;
    direct_counter(CounterType.packets) three;

    action judge($parameters) { meta.verdict = verdict; meta.delta = delta; }
    action found_verdict(bit<8> mark) { hdr.probe.by_verdict = mark; }
    action found_delta(bit<8> mark) { hdr.probe.by_delta = mark; row_limit.read(meta.colour); }
    action found_error(bit<8> mark) { hdr.probe.by_error = mark; }

    $early_table
    table rules { key = { hdr.probe.key: exact; } actions = { judge; NoAction; } size = 8; }
    table indirect {
        key = { hdr.probe.key: exact; } actions = { judge; NoAction; } size = 8;
        ${profile_name}implementation = action_profile(8);
        ${counter_name}counters = direct_counter(CounterType.packets);
    }
    table by_verdict {
        key = { meta.asked: exact @name("asked"); } actions = { found_verdict; NoAction; } size = 8;
        counters = $by_verdict_counter;
    }
    table by_delta {
        key = { meta.asked_delta: exact @name("asked"); } actions = { found_delta; NoAction; } size = 8;
        counters = $by_delta_counter; meters = row_limit;
    }
    table by_error { key = { standard.parser_error: exact @name("asked"); } actions = { found_error; NoAction; } size = 8; }
    table fixed {
        key = { meta.asked: exact @name("asked"); } actions = { NoAction; } counters = three;
        const entries = {
            $const_rows
        }
    }

    apply {
        meta.verdict = $first_verdict;
        $apply_early
        rules.apply();
        indirect.apply();
        by_verdict.apply();
        by_delta.apply();
        by_error.apply();
        fixed.apply();
        side_t side = side_t.LEFT;
        if (hdr.probe.key != 0) { side = side_t.RIGHT; }
        sides.count(side);
        limit.execute_meter(0, meta.colour);
        switch (meta.verdict) {
            $verdict_codes
        }
        mood_t mood;
        $cell cell;
        if (hdr.probe.sets_cells == 1) {
            moods.write(0, mood_t.BLOCK);
            cells.write(0, $given_cell);
        }
        moods.read(mood, 0);
        cells.read(cell, 0);
        $mood_codes
        hdr.probe.cell = $widened_cell;
        hdr.probe.delta = $widened_delta;
        standard.egress_spec = 2;
    }
}

control Leave(inout headers_t hdr, inout metadata_t meta, inout standard_metadata_t standard) { apply {} }
control NoChecksums(inout headers_t hdr, inout metadata_t meta) { apply {} }
control Deparse(packet_out packet, in headers_t hdr) { apply { packet.emit(hdr.probe); } }
V1Switch(Parse(), NoChecksums(), Lab(), Leave(), NoChecksums(), Deparse()) main;
