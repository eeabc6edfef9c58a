/* Takes encoded items apart: see items.py. A function that returns false has met something unusual. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <stdbool.h>

typedef unsigned char u8;
typedef uint64_t u64;
typedef unsigned __int128 Number;

enum { MOST_KEYS = 32 };

typedef struct {
    const u8 *at, *end;
} Text;

static inline Text text_of(PyObject *bytes) {
    const u8 *at = (const u8 *)PyBytes_AS_STRING(bytes);
    return (Text){at, at + PyBytes_GET_SIZE(bytes)};
}

static inline bool take_big_endian(Text *text, size_t size, Number *number) {
    if (size > sizeof *number || size > (size_t)(text->end - text->at))
        return false;
    for (*number = 0; size--;)
        *number = *number << 8 | *text->at++;
    return true;
}

static inline u8 take_byte(Text *text) {
    return text->at < text->end ? *text->at++ : 0xC1; /* which MessagePack never uses */
}

static inline bool take_number(Text *text, u64 bits, Number *number) {
    u8 head = *number = take_byte(text);
    size_t size = head == 0xC4 ? take_byte(text) : head >= 0xCC && head <= 0xCF ? 1u << (head - 0xCC) : SIZE_MAX;
    return (head < 0x80 || take_big_endian(text, size, number)) && (bits >= 128 || !(*number >> bits));
}

static inline bool take_count(Text *text, u64 *count) {
    u8 head = take_byte(text);
    Number found = head & 15;
    bool is_taken = head >> 4 == 9 || (head >> 1 == 0xDC >> 1 && take_big_endian(text, 2 << (head & 1), &found));
    *count = found;
    return is_taken;
}

static inline bool take_array(Text *text, u64 count) {
    u64 found;
    return take_count(text, &found) && found == count;
}

static inline bool take_bytes(Text *text, Text *found) {
    u8 head = take_byte(text);
    Number size;
    if (head < 0xC4 || head > 0xC6 || !take_big_endian(text, 1u << (head - 0xC4), &size) ||
        size > (size_t)(text->end - text->at))
        return false;
    *found = (Text){text->at, text->at + size};
    text->at += size;
    return true;
}

/* A change with no `value.at` deletes its key. */
typedef struct {
    Text key, value;
    bool is_new;
} Change;

static inline bool take_change(Text *text, Change *change) {
    enum { NIL = 0xC0, TRUE = 0xC3 };
    change->value = (Text){0};
    if (!take_array(text, 3) || !take_bytes(text, &change->key) || text->end - text->at < 2 ||
        !(*text->at == NIL ? take_byte(text) : take_bytes(text, &change->value)))
        return false;
    change->is_new = take_byte(text) == TRUE;
    return true;
}

static inline char *put_hex(char *at, Number number) {
    int bits = number >> 64 ? 128 - __builtin_clzll(number >> 64) : 64 - __builtin_clzll(number | 1);
    char *end = at + (bits + 3) / 4;
    for (char *digit = end; digit-- > at; number >>= 4)
        *digit = "0123456789abcdef"[number & 15];
    return end;
}

/* The twin of `p4.row_id`. `ranges` has a bit for each key that is a range, and `hash` is XXH3. */
static inline bool find_row_id(Text key, u64 ranges, PyObject *hash, int bits, u64 *id) {
    char name[32 + MOST_KEYS * (4 * sizeof(Number) + 2)], *at = name;
    Number priority, first, second;
    u64 count;
    if (!take_count(&key, &count) || count < 3 || count > 1 + 2 * MOST_KEYS || !take_number(&key, 32, &priority))
        return false;
    at = priority < 10 ? put_hex(at, priority) : at + sprintf(at, "%u", (unsigned)priority);
    for (; count > 2; count -= 2, ranges >>= 1) {
        if (!take_number(&key, 128, &first) || !take_number(&key, 128, &second))
            return false;
        *at++ = ' ';
        at = put_hex(at, ranges & 1 ? first : second);
        *at++ = ranges & 1 ? '-' : '&';
        at = put_hex(at, ranges & 1 ? second : first);
    }
    PyObject *text = PyBytes_FromStringAndSize(name, at - name);
    PyObject *hashed = text ? PyObject_CallOneArg(hash, text) : NULL;
    *id = hashed ? PyLong_AsUnsignedLongLongMask(hashed) >> (64 - bits) : 0;
    Py_XDECREF(text);
    Py_XDECREF(hashed);
    return hashed;
}
