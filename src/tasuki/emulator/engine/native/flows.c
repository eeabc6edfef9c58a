/* The twin of tasuki.forwarding.flows, and of `fingerprint` in tasuki.forwarding.packets. */
#include "records.h"

enum { IPV4 = 0x0800, IPV6 = 0x86DD, VLAN = 0x8100, OUTER_VLAN = 0x88A8, MOST_VLANS = 2 };
enum { TCP = 6, UDP = 17, SCTP = 132 };

/* For each byte, its remainder when none to three bytes follow it. So four bytes take one step. */
static u32 crc_tables[4][256];

__attribute__((constructor)) static void fill_crc_tables(void) {
    for (u32 byte = 0; byte < 256; byte++) {
        u32 remainder = byte;
        for (int following = 0; following < 4; following++) {
            for (int bit = 0; bit < 8; bit++)
                remainder = remainder >> 1 ^ (remainder & 1 ? 0xEDB88320 : 0);
            crc_tables[following][byte] = remainder;
        }
    }
}

static u32 crc32(u32 crc, Frame input) {
    crc = ~crc;
    size_t i = 0;
    for (u32 word; i + sizeof word <= input.length; i += sizeof word) {
        memcpy(&word, input.bytes + i, sizeof word);
        word = le32toh(word) ^ crc;
        crc = crc_tables[3][(u8)word] ^ crc_tables[2][(u8)(word >> 8)] ^ crc_tables[1][(u8)(word >> 16)] ^ crc_tables[0][word >> 24];
    }
    for (; i < input.length; i++)
        crc = crc_tables[0][(u8)(crc ^ input.bytes[i])] ^ crc >> 8;
    return ~crc;
}

static u16 ether_type(Frame frame, size_t at) {
    return at + 2 <= frame.length ? frame.bytes[at] << 8 | frame.bytes[at + 1] : 0;
}

static u32 five_tuple(Frame addresses, u8 protocol, bool fragment, Frame ports) {
    u32 crc = crc32(crc32(0, addresses), (Frame){&protocol, 1});
    return !fragment && (protocol == TCP || protocol == UDP || protocol == SCTP) ? crc32(crc, ports) : crc;
}

/* Returns the offset of the EtherType behind any VLAN tags. */
static size_t innermost_type(Frame frame) {
    size_t at = 12;
    for (int i = 0; i < MOST_VLANS; i++)
        if (ether_type(frame, at) == VLAN || ether_type(frame, at) == OUTER_VLAN)
            at += 4;
    return at;
}

static bool has_ip_header(Frame frame, size_t type_at) {
    u16 type = ether_type(frame, type_at);
    size_t length = from(frame, type_at + 2).length;
    return (type == IPV4 && length >= 20) || (type == IPV6 && length >= 40);
}

/* Says whether a frame's flow is its 5-tuple. */
bool is_ip(Frame frame) {
    return has_ip_header(frame, innermost_type(frame));
}

u32 flow_hash(Frame frame) {
    size_t at = innermost_type(frame);
    if (!has_ip_header(frame, at))
        return crc32(0, slice(frame, 0, 12));
    Frame ip = from(frame, at + 2);
    if (ether_type(frame, at) == IPV4)
        return five_tuple(slice(ip, 12, 8), ip.bytes[9], ip.bytes[6] & 0x3F || ip.bytes[7],
                          slice(ip, 4 * (ip.bytes[0] & 0xF), 4));
    return five_tuple(slice(ip, 8, 32), ip.bytes[6], false, slice(ip, 40, 4));
}

static inline u64 fold(u64 state, u64 word) {
    const u64 mixer = 0x9E3779B97F4A7C15;
    unsigned __int128 product = (unsigned __int128)(state ^ le64toh(word) ^ mixer) * mixer;
    return product >> 64 ^ (u64)product;
}

u64 fingerprint(Frame frame) {
    u64 state = frame.length, word;
    for (; frame.length >= sizeof word; frame = from(frame, sizeof word)) {
        memcpy(&word, frame.bytes, sizeof word);
        state = fold(state, word);
    }
    if (!frame.length)
        return state;
    word = 0;
    memcpy(&word, frame.bytes, frame.length);
    return fold(state, word);
}

PyObject *fingerprint_of(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Frame frame;
    if (!PyArg_ParseTuple(arguments, "y#", &frame.bytes, &frame.length))
        return NULL;
    return PyLong_FromUnsignedLongLong(fingerprint(frame));
}
