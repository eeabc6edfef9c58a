// __init__.py fills in each name that begins with a dollar sign.
#include <core.p4>
#include <v1model.p4>

const bit<8> ONE = $first;
const bit<8> TWO = $second;
const bit<9> PORT = $second;
enum bit<8> mode_t {
    ALLOW = $allow,
    DENY = $deny
}
const mode_t BLOCKED = mode_t.DENY;
bool is_blocked(in mode_t mode) { return mode == BLOCKED; }

header h_t { bit<8> a; bit<8> b; }
struct headers_t { h_t h; }
struct metadata_t { $kind mode; }

parser Parse(packet_in packet, out headers_t hdr, inout metadata_t meta, inout standard_metadata_t standard) {
    state start { packet.extract(hdr.h); transition accept; }
}

control In(inout headers_t hdr, inout metadata_t meta, inout standard_metadata_t standard) {
    register<$cell>(4) modes;
    action set_mode($kind mode) { meta.mode = mode; }
    action forward(bit<9> port) { standard.egress_spec = port; }
    table classes { key = { hdr.h.a: exact @name("k"); } actions = { set_mode; } }
    table routes { key = { meta.mode: exact @name("k"); } actions = { forward; } }
    table fixed {
        key = { meta.mode: exact; }
        actions = { forward; }
        const entries = {
            $entry
        }
    }
    apply {
        classes.apply();
        $use
        routes.apply();
        fixed.apply();
    }
}

control Out(inout headers_t hdr, inout metadata_t meta, inout standard_metadata_t standard) { apply {} }
control NoChecksums(inout headers_t hdr, inout metadata_t meta) { apply {} }
control Deparse(packet_out packet, in headers_t hdr) { apply { packet.emit(hdr.h); } }
V1Switch(Parse(), NoChecksums(), In(), Out(), NoChecksums(), Deparse()) main;
