// A table of each kind that simple_switch_CLI fills. The frame's `use` picks the one that is applied.
// Build: p4c-bm2-ss commands.p4 -o commands.json
#include <core.p4>
#include <v1model.p4>

header frame_t { bit<8> use; bit<32> address; bit<7> spare; bit<9> small; bit<16> kind; int<16> shown; }
struct headers_t { frame_t frame; }
struct metadata_t { }
struct pair_t { bit<9> small; bit<16> kind; }

parser Parse(packet_in packet, out headers_t h, inout metadata_t m, inout standard_metadata_t s) {
    value_set<pair_t>(4) pairs;

    state start {
        packet.extract(h.frame);
        transition select(h.frame.small, h.frame.kind) { pairs: paired; default: accept; }
    }
    state paired { h.frame.spare = 1; transition accept; }
}

control In(inout headers_t h, inout metadata_t m, inout standard_metadata_t s) {
    action_selector(HashAlgorithm.crc16, 16, 16) picker;
    register<int<16>>(4) cells;

    action show(int<16> value) { h.frame.shown = value; }
    action flood(bit<16> group) { s.mcast_grp = group; }
    action mirror(bit<32> session) { clone(CloneType.I2E, session); }

    table kinds { key = { h.frame.kind: exact; } actions = { show; flood; mirror; NoAction; } }
    table routes { key = { h.frame.address: lpm; } actions = { show; } default_action = show(1); }
    table rules { key = { h.frame.small: ternary; h.frame.kind: range; } actions = { show; } }
    table options { key = { h.frame.kind: optional; } actions = { show; } }
    table spread {
        key = { h.frame.kind: exact; h.frame.address: selector; }
        actions = { show; }
        implementation = picker;
    }

    apply {
        s.egress_spec = 2;
        if (h.frame.use == 0) { kinds.apply(); }
        else if (h.frame.use == 1) { routes.apply(); }
        else if (h.frame.use == 2) { rules.apply(); }
        else if (h.frame.use == 3) { options.apply(); }
        else if (h.frame.use == 4) { spread.apply(); }
        else { cells.read(h.frame.shown, h.frame.address); }
    }
}

control Out(inout headers_t h, inout metadata_t m, inout standard_metadata_t s) {
    action stamp(int<16> value) { h.frame.shown = value; }

    table kinds { key = { s.egress_rid: exact; } actions = { stamp; } }

    apply { kinds.apply(); }
}

control Nothing(inout headers_t h, inout metadata_t m) { apply {} }

control Deparse(packet_out packet, in headers_t h) { apply { packet.emit(h.frame); } }

V1Switch(Parse(), Nothing(), In(), Out(), Nothing(), Deparse()) main;
