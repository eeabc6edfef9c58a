// One of each thing that P4Runtime can reach, in a chain too long for a small switch.
// Build: p4c-bm2-ss everything.p4 -o everything.json --p4runtime-files everything.p4info.txtpb
#include <core.p4>
#include <v1model.p4>

const bit<9> CPU_PORT = 255;

@controller_header("packet_in")
header packet_in_t { bit<9> ingress_port; bit<7> padding; }

@controller_header("packet_out")
header packet_out_t { bit<9> egress_port; bit<7> padding; }

header frame_t { bit<48> address; bit<32> prefix; bit<12> kind; bit<4> cell; bit<16> size; bit<16> mark; }

struct headers_t { packet_in_t packet_in; packet_out_t packet_out; frame_t frame; }
struct metadata_t {}

parser Parse(packet_in packet, out headers_t h, inout metadata_t m, inout standard_metadata_t s) {
    state start {
        transition select(s.ingress_port) { CPU_PORT: from_controller; default: frame; }
    }
    state from_controller { packet.extract(h.packet_out); transition frame; }
    state frame { packet.extract(h.frame); transition accept; }
}

control ingress(inout headers_t h, inout metadata_t m, inout standard_metadata_t s) {
    counter(16, CounterType.packets_and_bytes) seen;
    register<bit<16>>(16) added;
    direct_counter(CounterType.packets_and_bytes) host_hits;
    direct_counter(CounterType.packets_and_bytes) acl_hits;
    direct_counter(CounterType.packets_and_bytes) fixed_hits;
    action_profile(4) plain_profile;
    @max_group_size(6) action_selector(HashAlgorithm.crc16, 8, 16) selector;
    @max_group_size(6) action_selector(HashAlgorithm.crc16, 64, 16) one_shots;

    action forward(bit<9> port) { s.egress_spec = port; }
    action add(bit<16> amount) { h.frame.mark = h.frame.mark + amount; }
    action rewrite(bit<48> address, bit<12> kind) { h.frame.address = address; h.frame.kind = kind; }
    action drop() { mark_to_drop(s); }

    table hosts {
        key = { h.frame.address: exact; }
        actions = { forward; add; @defaultonly drop; }
        default_action = drop;
        counters = host_hits;
        size = 16;
    }
    table routes {
        key = { h.frame.mark: exact; h.frame.prefix: lpm; }
        actions = { add; @tableonly rewrite; NoAction; }
        size = 16;
    }
    table acl {
        key = { h.frame.mark: ternary; h.frame.size: range; h.frame.kind: optional; }
        actions = { add; drop; NoAction; }
        const default_action = NoAction;
        counters = acl_hits;
        size = 16;
    }
    table fixed {
        key = { h.frame.mark: exact; }
        actions = { add; NoAction; }
        const entries = { 1000: add(1); 2000: add(2); }
        counters = fixed_hits;
    }
    table indirect {
        key = { h.frame.mark: exact; }
        actions = { add; forward; }
        implementation = plain_profile;
        size = 8;
    }
    table spread {
        key = { h.frame.mark: exact; h.frame.prefix: selector; }
        actions = { add; forward; }
        implementation = selector;
        size = 8;
    }
    table spread_at_once {
        key = { h.frame.mark: exact; h.frame.prefix: selector; }
        actions = { add; forward; }
        implementation = one_shots;
        size = 8;
    }
    table keyless {
        actions = { add; NoAction; }
        default_action = add(0);
    }

    apply {
        if (h.packet_out.isValid()) {
            s.egress_spec = h.packet_out.egress_port;
            h.packet_out.setInvalid();
            exit;
        }
        hosts.apply();
        routes.apply();
        acl.apply();
        fixed.apply();
        indirect.apply();
        spread.apply();
        spread_at_once.apply();
        keyless.apply();

        bit<16> amount;
        seen.count((bit<32>) h.frame.cell);
        added.read(amount, (bit<32>) h.frame.cell);
        added.write(15, h.frame.mark);
        h.frame.mark = h.frame.mark + amount;
    }
}

control egress(inout headers_t h, inout metadata_t m, inout standard_metadata_t s) {
    apply {
        if (s.egress_port == CPU_PORT) {
            h.packet_in.setValid();
            h.packet_in.ingress_port = s.ingress_port;
        }
    }
}

control Nothing(inout headers_t h, inout metadata_t m) { apply {} }

control Deparse(packet_out packet, in headers_t h) {
    apply { packet.emit(h.packet_in); packet.emit(h.frame); }
}

V1Switch(Parse(), Nothing(), ingress(), egress(), Nothing(), Deparse()) main;
