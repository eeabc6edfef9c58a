/* Records to and from a UDP socket, with few passes through the kernel's network stack.
 *
 * Datagrams of one size go down as one (UDP_SEGMENT), and come up as one where the receiver has set
 * UDP_GRO. On a wire, and to any other receiver, they are ordinary datagrams.
 */
#include "records.h"
#include <math.h>
#include <netinet/udp.h>
#include <sys/socket.h>

enum { MOST_SEGMENTS = 64, MOST_TRAIN_BYTES = 65000 };

typedef union {
    struct cmsghdr header;
    char bytes[CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(struct timespec))];
} Control;

/* Returns how many datagrams the message held. */
static size_t split_train(struct mmsghdr *message, DatagramHandler handle, void *context) {
    Frame rest = {message->msg_hdr.msg_iov->iov_base, message->msg_len};
    int size = LARGEST_PACKET_BYTES;
    struct timespec stamp = {0};
    struct msghdr *header = &message->msg_hdr;
    for (struct cmsghdr *control = CMSG_FIRSTHDR(header); control; control = CMSG_NXTHDR(header, control)) {
        if (control->cmsg_level == SOL_UDP && control->cmsg_type == UDP_GRO)
            memcpy(&size, CMSG_DATA(control), sizeof size);
        if (control->cmsg_level == SOL_SOCKET && control->cmsg_type == SCM_TIMESTAMPNS)
            memcpy(&stamp, CMSG_DATA(control), sizeof stamp);
    }
    double stamp_s = stamp.tv_sec + stamp.tv_nsec * 1e-9;
    size_t count = 0;
    do {
        handle(context, slice(rest, 0, size), stamp_s);
        count++;
    } while ((rest = from(rest, size)).length);
    return count;
}

/* Hands on the datagrams that are waiting, and returns how many. It stops soon after `enough`. */
size_t read_datagrams(int socket, DatagramSlots *slots, size_t enough, DatagramHandler handle, void *context) {
    size_t count = 0;
    for (int received = DATAGRAMS_AT_ONCE; received == DATAGRAMS_AT_ONCE && count < enough;) {
        struct mmsghdr messages[DATAGRAMS_AT_ONCE];
        struct iovec parts[DATAGRAMS_AT_ONCE];
        Control controls[DATAGRAMS_AT_ONCE];
        for (int i = 0; i < DATAGRAMS_AT_ONCE; i++) {
            parts[i] = (struct iovec){slots->slots[i], LARGEST_PACKET_BYTES};
            messages[i].msg_hdr = (struct msghdr){
                .msg_iov = &parts[i], .msg_iovlen = 1,
                .msg_control = &controls[i], .msg_controllen = sizeof(Control)};
        }
        received = recvmmsg(socket, messages, DATAGRAMS_AT_ONCE, MSG_DONTWAIT, NULL);
        for (int i = 0; i < received; i++)
            count += split_train(&messages[i], handle, context);
    }
    return count;
}

static void note_stamp(void *noted_s, Frame Py_UNUSED(datagram), double stamp_s) {
    *(double *)noted_s = stamp_s;
}

double next_stamp_s(int socket) {
    Control control;
    struct mmsghdr message = {.msg_hdr = {.msg_iov = &(struct iovec){"", 0}, .msg_iovlen = 1,
                                          .msg_control = &control, .msg_controllen = sizeof control}};
    double stamp_s = INFINITY;
    if (recvmsg(socket, &message.msg_hdr, MSG_PEEK | MSG_DONTWAIT) >= 0)
        split_train(&message, note_stamp, &stamp_s);
    return stamp_s;
}

/* Sends `count` datagrams of one size, each two parts. Returns how many of them could not be sent. */
static size_t send_train(int socket, struct iovec *parts, size_t count) {
    struct msghdr message = {.msg_iov = parts, .msg_iovlen = 2 * count};
    u16 size = parts[0].iov_len + parts[1].iov_len;
    Control control = {
        .header = {.cmsg_len = CMSG_LEN(sizeof size), .cmsg_level = SOL_UDP, .cmsg_type = UDP_SEGMENT}};
    if (count > 1) {
        memcpy(control.bytes + CMSG_LEN(0), &size, sizeof size);
        message.msg_control = &control;
        message.msg_controllen = CMSG_SPACE(sizeof size);
    }
    /* A refusal is news of an earlier datagram. */
    if (sendmsg(socket, &message, 0) >= 0 || (errno == ECONNREFUSED && sendmsg(socket, &message, 0) >= 0))
        return 0;
    if (count == 1)
        return 1;
    /* The route may not take trains, or may need these fragmented. */
    size_t failed = 0;
    for (size_t i = 0; i < count; i++)
        failed += send_train(socket, parts + 2 * i, 1);
    return failed;
}

typedef struct {
    size_t count;
    struct iovec parts[2 * MOST_SEGMENTS];
} Train;

/* Sends what a train holds, and empties it. Returns how many datagrams could not be sent. */
static size_t flush_train(int socket, Train *train) {
    size_t count = train->count;
    train->count = 0;
    return count ? send_train(socket, train->parts, count) : 0;
}

/* Adds a datagram, after flushing a train that it cannot join. Returns how many could not be sent. */
static size_t join_train(int socket, Train *train, Frame header, Frame packet) {
    size_t size = header.length + packet.length, failed = 0;
    bool fits = train->count && train->count < MOST_SEGMENTS && (train->count + 1) * size <= MOST_TRAIN_BYTES;
    if (!fits || !size || packet.length != train->parts[1].iov_len)
        failed = flush_train(socket, train);
    train->parts[2 * train->count] = (struct iovec){(void *)header.bytes, header.length};
    train->parts[2 * train->count++ + 1] = (struct iovec){(void *)packet.bytes, packet.length};
    return failed;
}

/* Sends each packet behind `header`, on the socket that its flow's hash picks. Returns how many could not be sent.
 *
 * Each socket gathers its own train, so two IP flows may pass each other. Other frames stay in order, since only
 * their program knows which of them are one flow.
 */
size_t write_datagrams(const int *sockets, size_t socket_count, Frame header, Frame records) {
    Train trains[MOST_SOURCE_PORTS];
    for (size_t i = 0; i < socket_count; i++)
        trains[i].count = 0;
    size_t failed = 0, latest_without_ip = socket_count;
    Frame packet;
    for (u16 tag; next_record(&records, &tag, &packet);) {
        size_t chosen = socket_count > 1 ? flow_hash(packet) % socket_count : 0;
        if (chosen != latest_without_ip && !is_ip(packet)) {
            if (latest_without_ip < socket_count)
                failed += flush_train(sockets[latest_without_ip], &trains[latest_without_ip]);
            latest_without_ip = chosen;
        }
        failed += join_train(sockets[chosen], &trains[chosen], header, packet);
    }
    for (size_t i = 0; i < socket_count; i++)
        failed += flush_train(sockets[i], &trains[i]);
    return failed;
}

/* What Python sees */

static void keep_as_record(void *records, Frame datagram, double Py_UNUSED(stamp_s)) {
    append_record(records, 0, datagram);
}

PyObject *receive_datagrams(PyObject *Py_UNUSED(module), PyObject *arguments) {
    static DatagramSlots slots; /* The GIL guards both. */
    static Buffer records;
    int socket;
    Py_ssize_t enough;
    if (!PyArg_ParseTuple(arguments, "in", &socket, &enough))
        return NULL;
    records.used = 0;
    size_t count = read_datagrams(socket, &slots, enough, keep_as_record, &records);
    return Py_BuildValue("Nn", PyBytes_FromStringAndSize((char *)records.bytes, records.used), count);
}

PyObject *send_datagrams(PyObject *Py_UNUSED(module), PyObject *arguments) {
    int sockets[MOST_SOURCE_PORTS];
    Frame packed, header, records;
    if (!PyArg_ParseTuple(arguments, "y#y#y#", &packed.bytes, &packed.length, &header.bytes, &header.length,
                          &records.bytes, &records.length))
        return NULL;
    if (packed.length < sizeof(int) || packed.length > sizeof sockets)
        return PyErr_Format(PyExc_ValueError, "datagrams are sent on 1 to %d sockets", MOST_SOURCE_PORTS);
    memcpy(sockets, packed.bytes, packed.length);
    return PyLong_FromSize_t(write_datagrams(sockets, packed.length / sizeof(int), header, records));
}
