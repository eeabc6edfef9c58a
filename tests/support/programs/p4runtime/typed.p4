// A digest and registers with every kind of type that P4Data has a form for.
#include <core.p4>
#include <v1model.p4>

enum bit<8> reason_t { NEW = 9 }
enum mood_t { CALM, ANGRY }
type int<8> offset_t;
@p4runtime_translation("", string) type bit<8> name_t;

header ethernet_t { bit<48> destination; bit<48> source; bit<16> ether_type; }
header tag_t { bit<8> value; int<8> offset; }
struct headers_t { ethernet_t ethernet; tag_t tag; }
struct metadata_t {}
struct pair_t { bit<16> ether_type; name_t name; }
struct note_t {
    pair_t pair;
    reason_t reason;
    mood_t mood;
    error failure;
    tag_t tag;
    bool is_tagged;
    offset_t offset;
    name_t name;
}

parser Parse(packet_in packet, out headers_t hdr, inout metadata_t meta, inout standard_metadata_t standard) {
    state start { packet.extract(hdr.ethernet); packet.extract(hdr.tag); transition accept; }
}

control Typed(inout headers_t hdr, inout metadata_t meta, inout standard_metadata_t standard) {
    register<reason_t>(2) reasons;
    register<offset_t>(2) offsets;

    apply {
        reasons.write(0, reason_t.NEW);
        offsets.write(0, (offset_t) hdr.tag.offset);
        digest<note_t>(1, {
            {hdr.ethernet.ether_type, (name_t) 8w3}, reason_t.NEW, mood_t.ANGRY, standard.parser_error, hdr.tag,
            hdr.tag.isValid(), (offset_t) hdr.tag.offset, (name_t) 8w4
        });
        standard.egress_spec = 2;
    }
}

control Leave(inout headers_t hdr, inout metadata_t meta, inout standard_metadata_t standard) { apply {} }
control NoChecksums(inout headers_t hdr, inout metadata_t meta) { apply {} }
control Deparse(packet_out packet, in headers_t hdr) { apply { packet.emit(hdr); } }

V1Switch(Parse(), NoChecksums(), Typed(), Leave(), NoChecksums(), Deparse()) main;
