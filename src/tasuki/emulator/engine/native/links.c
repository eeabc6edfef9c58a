/* Sessions with neighbours: frames, liveness and capacity.
 *
 * Packets go only to a neighbour heard from lately. A busy link stays trusted by a few bytes from the receiver
 * now and then. An idle one costs nothing, and one round trip when it is next used. A link between machines may be cut in
 * one direction only. So once its trust has lapsed, only an answer restores it, and not whatever the neighbour sends.
 *
 * A link lets a burst through on credit, where a real one would have queued it. So its queue is the credit that
 * has been spent and not yet earned again, together with whatever really waits. The receiver can work out the
 * first part too. A packet is never shown its own batch, which only the emulator has gathered.
 */
#include "datapath.h"
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

/* As in tasuki.emulator.datapath.frames. */
enum { LARGEST_FRAME_BYTES = 1 << 28, TAG_BYTES = 2 };
static const char FENCED[] = "\377fenced";

enum { READ_BYTES = 256 << 10, LARGEST_SPARE_BYTES = 4 << 20, MAY_FILL_A_SOCKET_BYTES = 32 << 10 };
/* Python gets so many frames at once, and each link a few more. The rest stay in their sockets meanwhile. */
enum { MOST_UPCALL_BYTES = 8 << 20, MOST_UNTAKEN_FRAMES = 2048, LEAST_UNTAKEN_FRAMES_OF_A_LINK = 32 };

/* As shares of the fence time: when a receiver speaks unasked, a sender probes, a sender holds packets, a
 * probe's silence is reported, and a watched link is looked at. */
static const double VOLUNTEER = 0.11, PROBE = 0.15, TRUST = 0.19, SILENCE = 1.0 / 6, WATCH = 0.5;
static const double SIZE_WEIGHT = 0.125, OFFER_AGAIN_S = 1, TRIM_EVERY_S = 5;

#define LITTLE_ENDIAN_32(word) (word), (word) >> 8, (word) >> 16, (word) >> 24

Link *find_link(Datapath *self, i64 number) {
    return (u64)number < self->links.used / sizeof(Link) ? (Link *)self->links.bytes + number : NULL;
}

static void tell(Datapath *self, Link *link, u32 kind, Frame body) {
    upcall(self, kind, INDEX_IN(self->links, link), body);
}

static void leave_to_python(Datapath *self, Link *link, u32 kind, Frame body) {
    tell(self, link, kind, body);
    link->untaken++, self->untaken++;
}

static bool has_given_python_enough(Datapath *self, Link *link) {
    return self->upcalls.used > MOST_UPCALL_BYTES ||
           (self->untaken >= MOST_UNTAKEN_FRAMES && link->untaken >= LEAST_UNTAKEN_FRAMES_OF_A_LINK);
}

static void set_interest(Datapath *self, Link *link) {
    u32 wanted = EPOLLRDHUP | (link->stalled ? 0 : EPOLLIN) | (link->unsent.used ? EPOLLOUT : 0);
    if (link->socket >= 0 && wanted != link->interest)
        watch_socket(self, link->interest ? EPOLL_CTL_MOD : EPOLL_CTL_ADD, link->socket, wanted, OF_LINK,
                     INDEX_IN(self->links, link), link->session);
    link->interest = wanted;
}

static void end_probe(Datapath *self, Link *link) {
    if (link->probed_at && !link->silent && --self->probe_count == 0)
        self->silence_at = INFINITY;
    link->probed_at = link->silent = 0;
}

void open_session(Datapath *self, Link *link, int socket) {
    close_session(self, link);
    link->socket = socket;
    link->heard_at = link->trusted_at = link->spoke_at = self->now;
    link->stale_bytes = 0;
    int family = 0;
    getsockopt(socket, SOL_SOCKET, SO_DOMAIN, &family, &(socklen_t){sizeof family});
    link->is_local = family == AF_UNIX;
    link->offer_at = self->shares_rings && link->is_local ? 0 : INFINITY;
    set_interest(self, link);
}

/* Python owns the socket, and closes it. */
void close_session(Datapath *self, Link *link) {
    if (link->socket >= 0)
        epoll_ctl(self->epoll, EPOLL_CTL_DEL, link->socket, NULL);
    end_probe(self, link);
    release(&link->unread);
    release(&link->unsent);
    release(&link->ahead);
    Outlet *outlet = loop_find_outlet(self->loop, INDEX_IN(self->links, link));
    if (outlet)
        make_own(&outlet->records);
    close_ring_writer(&link->ring_out);
    close_ring_reader(&link->ring_in);
    *link = (Link){.socket = -1, .session = link->session + 1, .watched = link->watched, .tapped = link->tapped,
                   .reserve_bytes = link->reserve_bytes, .credit = link->credit, .inflow = link->inflow,
                   .outbox = link->outbox};
}

/* Its packets take their backups at once, unless they would overtake any in its outbox. */
static void end_session(Datapath *self, Link *link) {
    if (!link->outbox.packet_bytes)
        append(&self->dead_links, &(i64){INDEX_IN(self->links, link)}, sizeof(i64));
    close_session(self, link);
    tell(self, link, ENDED, (Frame){0});
}

/* Queues */

/* Keeps a running mean of the packets' sizes, from the first of each batch. */
void note_size(double *mean_bytes, Frame records) {
    Frame packet;
    u16 tag;
    if (next_record(&records, &tag, &packet) && tag != MARKER)
        *mean_bytes += (packet.length + TAG_BYTES - *mean_bytes) * (*mean_bytes ? SIZE_WEIGHT : 1);
}

static double spent_bytes(Bucket bucket, double now) {
    refill(&bucket, now, bucket.depth);
    return bucket.depth - bucket.level;
}

static Queue queue_of(double backlog_bytes, double packet_bytes, double bytes_per_s) {
    return packet_bytes ? (Queue){backlog_bytes / packet_bytes, backlog_bytes / bytes_per_s * 1e6} : (Queue){0};
}

Queue queue_between(void *datapath, i64 in_link, i64 out_link) {
    Datapath *self = datapath;
    Link *in = find_link(self, in_link), *out = find_link(self, out_link);
    Queue behind = {0}, ahead = {0};
    if (in)
        behind = queue_of(in->backlog_in_bytes, in->received_packet_bytes, in->inflow.per_s);
    if (out) {
        double backlog_bytes = spent_bytes(out->credit, self->now) + out->outbox.packet_bytes;
        ahead = queue_of(backlog_bytes, out->sent_packet_bytes, out->credit.per_s);
    }
    return behind.delay_us > ahead.delay_us ? behind : ahead;
}

/* Writing */

/* Sends what is to go ahead and two parts, and keeps what the socket has no room for. False means that the session has
 * died. */
bool write_link(Datapath *self, Link *link, Frame head, Frame body) {
    struct iovec parts[] = {{link->ahead.bytes, link->ahead.used}, {(void *)head.bytes, head.length}, {(void *)body.bytes, body.length}};
    ssize_t sent = 0;
    link->ahead.used = 0;
    if (!link->unsent.used) {
        sent = sendmsg(link->socket, &(struct msghdr){.msg_iov = parts, .msg_iovlen = Py_ARRAY_LENGTH(parts)}, MSG_NOSIGNAL);
        if (sent < 0 && errno != EAGAIN)
            return false;
    }
    for (struct iovec *part = parts; part < parts + Py_ARRAY_LENGTH(parts); sent -= part++->iov_len)
        if (part->iov_len && sent < (ssize_t)part->iov_len)
            append(&link->unsent, (u8 *)part->iov_base + Py_MAX(sent, 0), part->iov_len - Py_MAX(sent, 0));
    link->spoke_at = self->now;
    set_interest(self, link);
    return true;
}

/* A failure needs no handling here, as epoll reports the session's end next. */
bool write_frame(Datapath *self, Link *link, u8 kind, Frame body) {
    u8 header[] = {kind, LITTLE_ENDIAN_32(body.length)};
    return write_link(self, link, (Frame){header, sizeof header}, body);
}

/* A message that carries one file. */
typedef union {
    struct cmsghdr header;
    char bytes[CMSG_SPACE(sizeof(int))];
} OneFile;

/* The ring's file goes with a frame that says nothing else. Without a ring, the socket carries the packets. */
static void offer_ring(Datapath *self, Link *link) {
    link->offer_at = self->now + OFFER_AGAIN_S;
    int file = make_ring(&link->ring_out);
    if (file < 0)
        return;
    OneFile control = {.header = {.cmsg_len = CMSG_LEN(sizeof file), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS}};
    memcpy(control.bytes + CMSG_LEN(0), &file, sizeof file);
    struct iovec frame = {(u8[FRAME_HEADER_BYTES]){ALIVE_FRAME}, FRAME_HEADER_BYTES};
    struct msghdr message = {.msg_iov = &frame, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = CMSG_LEN(sizeof file)};
    if (sendmsg(link->socket, &message, MSG_NOSIGNAL) > 0) /* So few bytes go whole or not at all. */
        link->offer_at = INFINITY;
    else
        close_ring_writer(&link->ring_out);
    close(file);
}

static const u8 *lent_room(Datapath *self, Link *link) {
    Outlet *outlet = loop_find_outlet(self->loop, INDEX_IN(self->links, link));
    return outlet && outlet->records.is_lent ? outlet->records.bytes : NULL;
}

Buffer lend_room(void *datapath, i64 number) {
    Link *link = find_link(datapath, number);
    return link && !link->outbox.count ? room_in_ring(&link->ring_out) : (Buffer){0};
}

/* Says whether the records are where the ring's next batch goes. They are copied there unless that room is lent. */
static bool put_in_ring(Datapath *self, Link *link, Frame records) {
    const u8 *lent = lent_room(self, link);
    if (lent)
        return records.bytes == lent;
    Buffer room = room_in_ring(&link->ring_out);
    return records.length < room.room && memcpy(room.bytes, records.bytes, records.length);
}

/* A lent outlet must be emptied next. */
bool write_packets(Datapath *self, Link *link, Frame records) {
    if (self->now >= link->offer_at && !link->unsent.used)
        offer_ring(self, link);
    if (!put_in_ring(self, link, records))
        return write_frame(self, link, PACKETS_FRAME, records);
    RingPlace place = give_batch(&link->ring_out, records.length);
    self->trim_at = fmin(self->trim_at, self->now + TRIM_EVERY_S);
    return write_frame(self, link, IN_RING_FRAME, (Frame){(u8 *)&place, sizeof place});
}

/* No room may be lent. */
void trim_rings(Datapath *self) {
    self->trim_at = INFINITY;
    FOR_EACH(Link, link, self->links)
        if (trim_ring(&link->ring_out))
            self->trim_at = self->now + TRIM_EVERY_S;
}

static void write_unsent(Datapath *self, Link *link) {
    ssize_t sent = send(link->socket, link->unsent.bytes, link->unsent.used, MSG_NOSIGNAL);
    discard(&link->unsent, Py_MAX(sent, 0));
    set_interest(self, link);
}

void probe(Datapath *self, Link *link) {
    if (link->socket < 0 || link->probed_at)
        return;
    link->probed_at = self->now;
    self->probe_count++;
    self->silence_at = Py_MIN(self->silence_at, self->now + SILENCE * self->fence_s);
    write_frame(self, link, PROBE_FRAME, (Frame){0});
}

static bool is_trusted(Datapath *self, Link *link) {
    return self->now - link->trusted_at < TRUST * self->fence_s;
}

/* Earns credit, and probes a link that will soon be too quiet to use. Returns what packets may take now. */
double usable_credit(Datapath *self, Link *link) {
    refill(&link->credit, self->now, link->waiting ? INFINITY : link->credit.depth);
    if (self->now - link->trusted_at > PROBE * self->fence_s || link->unsent.used)
        probe(self, link);
    return is_trusted(self, link) ? link->credit.level : 0;
}

/* Reading */

static void take_packets(Datapath *self, Link *link, Frame records) {
    note_size(&link->received_packet_bytes, records);
    link->inflow.level = Py_MAX(link->inflow.level - records.length, 0);
    loop_process(self->loop, INDEX_IN(self->links, link), records);
    self->activity |= MOVED;
    if (link->tapped)
        tell(self, link, RECEIVED, records);
}

static bool take_shared_packets(Datapath *self, Link *link, Frame body) {
    RingPlace place;
    Frame records;
    if (body.length != sizeof place)
        return false;
    memcpy(&place, body.bytes, sizeof place);
    if (!find_batch(&link->ring_in, place, &records))
        return false;
    take_packets(self, link, records);
    finish_batch(&link->ring_in, place);
    return true;
}

/* False if it makes no sense. */
static bool take_frame(Datapath *self, Link *link, u8 kind, Frame body) {
    if (kind == IN_RING_FRAME)
        return take_shared_packets(self, link, body);
    if (kind == PACKETS_FRAME) {
        take_packets(self, link, body);
    } else if (kind == MESSAGE_FRAME) {
        leave_to_python(self, link, MESSAGE, body);
        link->blocked = true;
    } else if (kind == STREAM_FRAME && (link->diverted || !serve_stream(self, link, body))) {
        leave_to_python(self, link, STREAM, body);
        link->diverted = true;
    } else if (kind == LEASE_FRAME && !serve_lease(self, link, body)) {
        leave_to_python(self, link, LEASE, body);
    } else if (kind == ALIVE_FRAME) {
        link->trusted_at = link->heard_at;
    }
    return true;
}

/* Links pass one buffer round, so that it stays in the cache. Only one with something unread keeps it. */
static void keep_unread(Datapath *self, Link *link, Frame rest) {
    if (rest.length || self->spare.bytes || link->unread.room > LARGEST_SPARE_BYTES) {
        discard(&link->unread, link->unread.used - rest.length);
        return;
    }
    self->spare = (Buffer){.bytes = link->unread.bytes, .room = link->unread.room};
    link->unread = (Buffer){0};
}

static void take_frames(Datapath *self, Link *link) {
    Frame rest = contents(link->unread);
    bool may_volunteer = self->now - link->spoke_at > VOLUNTEER * self->fence_s, answers = false;
    while (rest.length >= FRAME_HEADER_BYTES) {
        u8 kind = rest.bytes[0];
        u32 length;
        memcpy(&length, rest.bytes + 1, sizeof length);
        if (kind > IN_RING_FRAME || (length = le32toh(length)) > LARGEST_FRAME_BYTES) {
            end_session(self, link);
            return;
        }
        bool would_overtake = link->blocked && kind != MESSAGE_FRAME && kind != PROBE_FRAME && kind != ALIVE_FRAME;
        link->stalled = would_overtake || has_given_python_enough(self, link);
        if (link->stalled || rest.length < FRAME_HEADER_BYTES + length)
            break;
        if (!take_frame(self, link, kind, slice(rest, FRAME_HEADER_BYTES, length))) {
            end_session(self, link);
            return;
        }
        answers |= kind == PROBE_FRAME || (may_volunteer && kind != ALIVE_FRAME);
        rest = from(rest, FRAME_HEADER_BYTES + length);
    }
    keep_unread(self, link, rest);
    self->has_blocked_links |= link->blocked || link->diverted || link->stalled;
    set_interest(self, link);
    if (answers)
        write_frame(self, link, ALIVE_FRAME, (Frame){0});
}

/* Reads as `recv` does, and takes a ring that is offered. */
static ssize_t receive(Datapath *self, Link *link, u8 *bytes, size_t most_bytes) {
    if (link->ring_in.header || !self->shares_rings)
        return recv(link->socket, bytes, most_bytes, 0);
    OneFile control;
    int file;
    struct msghdr message = {.msg_iov = &(struct iovec){bytes, most_bytes}, .msg_iovlen = 1,
                             .msg_control = &control, .msg_controllen = CMSG_LEN(sizeof file)};
    ssize_t size = recvmsg(link->socket, &message, MSG_CMSG_CLOEXEC);
    if (size > 0 && message.msg_controllen >= CMSG_LEN(sizeof file) && control.header.cmsg_type == SCM_RIGHTS) {
        memcpy(&file, control.bytes + CMSG_LEN(0), sizeof file);
        accept_ring(&link->ring_in, file);
        close(file);
    }
    return size;
}

static void end_silence(Datapath *self, Link *link) {
    if (link->silent)
        tell(self, link, HEARD, (Frame){0});
    end_probe(self, link);
}

/* Returns how many bytes it read. */
static size_t read_frames(Datapath *self, Link *link, size_t most_bytes) {
    if (!link->unread.bytes) {
        link->unread = self->spare;
        self->spare = (Buffer){0};
    }
    ssize_t size = receive(self, link, reserve(&link->unread, READ_BYTES), most_bytes);
    if (size <= 0)
        return 0;
    link->unread.used += size;
    link->read_bytes += size;
    if (link->read_bytes > link->stale_bytes)
        link->heard_at = self->now;
    if (link->is_local || is_trusted(self, link))
        link->trusted_at = link->heard_at;
    end_silence(self, link);
    take_frames(self, link);
    return size;
}

/* Returns how much can be read without taking two batches from the ring. */
static size_t through_next_batch(Link *link) {
    u32 length = 0;
    size_t begun_bytes = link->unread.used;
    if (begun_bytes < FRAME_HEADER_BYTES)
        return FRAME_HEADER_BYTES + sizeof(RingPlace) - begun_bytes;
    memcpy(&length, link->unread.bytes + 1, sizeof length);
    return FRAME_HEADER_BYTES + le32toh(length) - begun_bytes;
}

/* A round takes about READ_BYTES from a link, so that the others get their turns. A few bytes of the socket can stand
 * for all that the ring holds, so a backlog there is read frame by frame. The link is behind if more has been left. */
static void read_link(Datapath *self, Link *link) {
    refill(&link->inflow, self->now, link->inflow.depth);
    link->backlog_in_bytes = link->inflow.depth - link->inflow.level;
    const u64 enough_bytes = link->read_bytes + link->ring_in.taken_bytes + READ_BYTES;
    bool is_behind = false;
    while (link->socket >= 0 && !link->stalled) {
        const u64 done_bytes = link->read_bytes + link->ring_in.taken_bytes, in_ring = unread_in_ring(&link->ring_in);
        if (done_bytes >= enough_bytes) {
            is_behind = in_ring;
            break;
        }
        const size_t left_bytes = enough_bytes - done_bytes;
        if (in_ring <= left_bytes) {
            is_behind = read_frames(self, link, left_bytes) == left_bytes;
            break;
        }
        if (!(is_behind = read_frames(self, link, Py_MIN(through_next_batch(link), left_bytes))))
            break;
    }
    self->loop->is_behind |= is_behind;
    note_backlog(self, &link->behind_since, &self->overloaded_at, is_behind, (Frame){0});
}

static bool has_ended(Link *link) {
    return poll(&(struct pollfd){link->socket, POLLRDHUP, 0}, 1, 0) > 0;
}

void serve_link(Datapath *self, Link *link, u32 events) {
    /* This node may have been fenced while it was not running, so what is unread is stale. So may `events` be. */
    bool was_quiet = self->now - link->heard_at > WATCH * self->fence_s;
    if (events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR) || (was_quiet && has_ended(link))) {
        end_session(self, link);
        return;
    }
    if (events & EPOLLOUT && link->unsent.used)
        write_unsent(self, link);
    if (events & EPOLLIN && !link->stalled)
        read_link(self, link);
}

/* Goes on with what waited behind the messages that Python has taken, and so has handled by now. The links take turns
 * to go first. A link that has not been read was not silent: its answer may be behind what waits. */
void resume_links(Datapath *self) {
    const size_t count = self->links.used / sizeof(Link), first = self->resumptions++;
    self->has_blocked_links = false;
    for (size_t i = 0; i < count; i++) {
        Link *link = find_link(self, (first + i) % count);
        if (link->untaken) {
            self->has_blocked_links = true;
            continue;
        }
        bool was_stalled = link->stalled;
        link->blocked = link->diverted = link->stalled = false;
        if (was_stalled) {
            end_silence(self, link);
            take_frames(self, link);
        }
    }
}

void note_upcalls_taken(Datapath *self) {
    if (!self->untaken)
        return;
    FOR_EACH(Link, link, self->links)
        link->untaken = 0;
    self->untaken = 0;
}

size_t unread_bytes(Link *link) {
    int size = 0;
    ioctl(link->socket, FIONREAD, &size);
    return size;
}

static void distrust_unread(Link *link) {
    bool has_asked_again = link->probed_at && link->stale_bytes && link->stale_bytes >= link->read_bytes;
    size_t size = link->socket < 0 || has_asked_again ? 0 : unread_bytes(link);
    if (size)
        link->stale_bytes = link->read_bytes + size;
}

/* Discards what is unread. See its namesake in the twin. */
static bool ends_with_a_fence(Link *link) {
    u8 unread[MAY_FILL_A_SOCKET_BYTES];
    size_t size = 0, length = sizeof FENCED - 1;
    for (ssize_t more; size < sizeof unread && (more = recv(link->socket, unread + size, sizeof unread - size, 0)) > 0;)
        size += more; /* The offer of a ring ends a read. */
    bool may_be_full = size + unread_in_ring(&link->ring_in) >= sizeof unread;
    return may_be_full || (size >= length && !memcmp(unread + size - length, FENCED, length));
}

static bool has_fenced_us(Link *link, double unread_for_s) {
    if (link->socket < 0 || !has_ended(link) || !ends_with_a_fence(link))
        return false;
    struct tcp_info info = {0};
    getsockopt(link->socket, IPPROTO_TCP, TCP_INFO, &info, &(socklen_t){sizeof info});
    return info.tcpi_last_data_recv >= unread_for_s * 1000;
}

/* Reads the clock. Ends every session if this node has stood still, and a neighbour has fenced it.
 *
 * Other neighbours may have begun to probe it later. An answer would bring their packets to a node that is
 * being left out of the routes. With their sessions ended, the packets take their backups. */
void wake(Datapath *self) {
    double before = self->woke_at, long_s = WATCH * self->fence_s;
    read_clock(self);
    self->woke_at = self->now;
    if (self->now - before <= long_s)
        return;
    bool was_fenced = false;
    FOR_EACH(Link, link, self->links)
        was_fenced |= has_fenced_us(link, self->now > self->watch_at + long_s ? 0 : long_s);
    FOR_EACH(Link, link, self->links) {
        if (was_fenced && link->socket >= 0)
            end_session(self, link);
        distrust_unread(link);
    }
}

/* Probes the idle links whose silence matters, and reports the probes that have had no answer. */
void watch_links(Datapath *self) {
    bool is_due = self->now >= self->watch_at, any_watched = false;
    self->silence_at = INFINITY;
    FOR_EACH(Link, link, self->links) {
        any_watched |= link->watched;
        if (is_due && link->watched && self->now - link->heard_at > WATCH / 2 * self->fence_s)
            probe(self, link);
        if (!link->probed_at || link->silent)
            continue;
        double silence_at = link->probed_at + SILENCE * self->fence_s;
        if (silence_at > self->now) {
            self->silence_at = Py_MIN(self->silence_at, silence_at);
            continue;
        }
        link->silent = true;
        self->probe_count--;
        tell(self, link, SILENT, (Frame){0});
    }
    if (is_due)
        self->watch_at = any_watched ? self->now + WATCH * self->fence_s : INFINITY;
}

void set_watched(Datapath *self, Link *link, bool watched) {
    link->watched = watched;
    if (watched)
        self->watch_at = Py_MIN(self->watch_at, self->now + WATCH * self->fence_s);
}
