/* The thread that moves a node's packets. tasuki.emulator.datapath says what it does and why that is safe.
 * tests/emulator/datapath/twin has the same in Python, with the same names.
 *
 *   datapath.c   the thread, its rounds and its lock
 *   datapath_methods.c  what Python sees
 *   links.c      sessions with neighbours: frames, liveness and capacity
 *   sending.c    what goes over a link, and when
 *   outboxes.h   what waits for a link
 *   shared_rings.h  memory that carries a link's packets within a machine
 *   weight.c     the node's share of a machine that is short of cores
 *   windows.h    how much a rack sends into a slow way
 *   hosts.c      datagrams from and to hosts: batching and policing
 *   leases.c     probes that renew the leases of racks, and their answers
 *   streams.h    register writes, receipts and gates, while they are steady
 *
 * Every function is called with the lock held, by either thread, and none needs the GIL.
 */
#pragma once
#include "loop.h"
#include "outboxes.h"
#include "shared_rings.h"
#include <math.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/epoll.h>

/* The kinds of upcall. The first two are also bits of `activity`. */
enum {
    MOVED = 1, SEGMENT_RAN, MESSAGE, ENDED, SILENT, HEARD, SENT, RECEIVED, SHED, UNREACHABLE, OVERLOADED, STREAM, UNSTEADY,
    LEASE,
};
enum { GATED = 4, DROPPED = 8 }; /* More bits of `wake_on`. */
/* As in tasuki.emulator.datapath.frames. */
enum { PACKETS_FRAME, MESSAGE_FRAME, PROBE_FRAME, ALIVE_FRAME, STREAM_FRAME, LEASE_FRAME, IN_RING_FRAME };
enum { FRAME_HEADER_BYTES = 5 };
enum { ENOUGH_DATAGRAMS = 2048 };
enum { WITHIN_DEMAND, BEYOND_DEMAND, CLASS_COUNT };
/* A policer's buckets: two for the demand, and then the limit of each class. */
enum { DEMAND_PACKETS, DEMAND_BYTES, LIMITS };
/* What an epoll event is about. */
enum { OF_TIMER, OF_LINK, OF_INTAKE, OF_LOG };

typedef struct {
    u32 kind, subject, length;
} UpcallHeader;

typedef struct {
    double per_s, depth, level, at;
} Bucket;

typedef struct {
    int socket;    /* -1 while there is no session */
    u16 session;   /* Rises with each, so that an event of an earlier one can be told apart. */
    u32 interest;  /* the events that epoll watches for */
    bool blocked;  /* A message has gone to Python, and no packet or stream may overtake it. */
    bool diverted; /* A stream's frame has gone to Python, so later ones must follow it there. */
    bool stalled;  /* Nothing is read until Python has caught up. */
    bool waiting;  /* Its outbox could not be emptied, so it keeps all the credit that it earns. */
    bool silent;   /* Python has been told of a probe with no answer. */
    bool watched, tapped;
    bool has_stopped_sending; /* Its outbox stays as it is until the session ends. */
    size_t untaken; /* how many of its frames are among the upcalls */
    u64 read_bytes, stale_bytes, sent_bytes;
    double heard_at, spoke_at, probed_at, behind_since; /* The last two are 0 for never. */
    double reserve_bytes;
    double trusted_at; /* when it was last taken to carry packets to the neighbour */
    bool is_local;     /* Its neighbour is on this machine, so it cannot fail in one direction only. */
    Bucket credit;
    Bucket inflow; /* The neighbour's credit, as far as what arrives shows it. */
    double sent_packet_bytes, received_packet_bytes, backlog_in_bytes;
    Buffer unread, unsent;
    Buffer ahead; /* frames of leases, which go in front of whatever is written next */
    Outbox outbox;
    RingWriter ring_out;
    RingReader ring_in;
    double offer_at; /* when a ring may next be offered, which is never once one has been */
} Link;

typedef struct {
    int socket, trains; /* `trains` is the socket in which the same port takes trains, or -1. */
    Buffer kept;        /* datagrams that have been read, and must wait for older ones in `trains` */
    double interval_s, phase_s, due_at; /* `due_at` is 0 unless it is gathering a batch. */
    double behind_since, overloaded_at;
    bool is_stopped;
} Intake;

/* See `BatchBudget` in tasuki.emulator.datapath.interface. `shared` has a `SharedBudget`, or is empty. */
typedef struct {
    Py_buffer shared;
    double batch_s, burst_s, surge_s, surge_interval_s;
} BatchBudget;

typedef struct {
    u32 vni;
    Bucket buckets[LIMITS + CLASS_COUNT];
    u64 admitted[CLASS_COUNT], shed[CLASS_COUNT];
} Policer;

typedef struct {
    i64 outlet;
    u32 vni;
    size_t socket_count; /* 0 where packets end here */
    int sockets[MOST_SOURCE_PORTS];
} Delivery;

typedef struct {
    PyObject_HEAD
    Loop *loop;
    pthread_t thread;
    pthread_mutex_t gate, lock;
    sem_t python_has_looked;
    int epoll, timer, doorbell;
    bool running, stopping, shares_rings, wants_python, rang, has_blocked_links;
    bool are_outlets_full, awaits_python; /* The thread then reads no more until Python has had a turn. */
    size_t enough_datagrams; /* for one port in this round */
    unsigned activity, wake_on;
    double fence_s, now, busy_at, shrink_at, trim_at, timer_at, woke_at, watch_at, silence_at, overloaded_at;
    size_t untaken;     /* the sum of the links' */
    size_t resumptions;
    size_t probe_count; /* of those that are neither answered nor reported */
    Buffer upcalls, spare;
    Buffer links, intakes, policers, deliveries, relays, holders; /* arrays of those structures */
    Buffer dead_links; /* the numbers of those that Python has yet to hear of */
    Buffer waiting_links, senders; /* the numbers of the links whose outbox is in use, and each `Sender` */
    Buffer links_ahead;            /* the numbers of the links that have had frames of leases in this round */
    double renew_at;               /* when some port is to be probed, even with no batch */
    Buffer gathered;               /* what is about to be written from an outbox */
    Unsent *unsent;                /* by tag */
    bool has_sent_awaited;         /* An entry that Python asked about has no piece left in an outbox. */
    Policer *last_policer;
    BatchBudget batch_budget;
    double wall_clock_ahead_s; /* of `now`, when hosts were last read */
    DatagramSlots *slots;
} Datapath;

#define INDEX_IN(buffer, item) ((item) - (typeof(item))(buffer).bytes)

static inline void refill(Bucket *self, double now, double depth) {
    self->level = Py_MIN(self->level + (now - self->at) * self->per_s, depth);
    self->at = now;
}

/* Begins a method that needs the lock. */
#define PARSE(...) \
    if (!loop_is_ours(self->loop) || !PyArg_ParseTuple(arguments, __VA_ARGS__)) \
        return NULL; \
    read_clock(self)

/* Begins a method whose first argument is a link. */
#define PARSE_LINK(format, ...) \
    i64 number; \
    PARSE("L" format, &number, ##__VA_ARGS__); \
    Link *link = find_link(self, number); \
    if (!link) \
        return PyErr_Format(PyExc_IndexError, "there is no link %lld", number)

/* datapath.c. The first three are called without the lock. */
bool start_thread(Datapath *);
void take_lock(Datapath *);
bool try_lock(Datapath *);
void give_lock(Datapath *);
void let_thread_go_on(Datapath *);
void serve_what_is_ready(Datapath *);
void shrink_if_idle(Datapath *);
void read_clock(Datapath *);
void upcall(Datapath *, u32 kind, u32 subject, Frame body);
void watch_socket(Datapath *, int operation, int socket, u32 events, u16 of, u32 index, u16 session);
void note_backlog(Datapath *, double *behind_since, double *told_at, bool is_behind, Frame source);

/* links.c */
Link *find_link(Datapath *, i64 number);
void open_session(Datapath *, Link *, int socket);
void close_session(Datapath *, Link *);
void serve_link(Datapath *, Link *, u32 events);
void resume_links(Datapath *);
void note_upcalls_taken(Datapath *);
void wake(Datapath *);
void watch_links(Datapath *);
void set_watched(Datapath *, Link *, bool watched);
bool write_link(Datapath *, Link *, Frame head, Frame body);
bool write_frame(Datapath *, Link *, u8 kind, Frame body);
bool write_packets(Datapath *, Link *, Frame records);
Buffer lend_room(void *datapath, i64 link);
void trim_rings(Datapath *);
size_t unread_bytes(Link *); /* in its socket */
void note_size(double *mean_bytes, Frame records);
Queue queue_between(void *datapath, i64 in_link, i64 out_link);
double usable_credit(Datapath *, Link *);
void probe(Datapath *, Link *);

/* sending.c */
double spare_bytes(Link *); /* the credit that excess may use */
void send_outlet(Datapath *, Link *, Outlet *);
void send_outboxes(Datapath *);
void show_outboxes_to_python(Datapath *);
double outboxes_due_at(Datapath *);

/* outboxes.c */
Sender *find_sender(Datapath *, u64 generation);
Sender *sender_with_tag(Datapath *, unsigned tag);
Unsent *unsent_of(Datapath *, u16 tag);
void queue_packets(Datapath *, Link *, Frame records, Frame origins);
bool queue_outlet(void *datapath, Outlet *);
void queue_message(Datapath *, Link *, i64 deployment, u64 generation, Frame frame, size_t charged_bytes, Lane);
bool queue_behind_messages(Datapath *, Link *, u64 generation, Frame head, Frame rest);
Item *take_next(Datapath *, Outbox *, bool has_credit, bool may_send_packets);
Item *take_oldest(Datapath *, Outbox *);
Item *take_newest_piece(Datapath *, Outbox *);
void tidy_outbox(Datapath *, Link *);
void free_outboxes(Datapath *);

/* outbox_methods.c. These need the GIL. */
PyObject *add_sender(Datapath *, PyObject *arguments);
PyObject *remove_sender(Datapath *, PyObject *arguments);
PyObject *put_packets(Datapath *, PyObject *arguments);
PyObject *put_message(Datapath *, PyObject *arguments);
PyObject *flush_outboxes(Datapath *, PyObject *arguments);
PyObject *waiting_links(Datapath *, PyObject *arguments);
PyObject *has_pieces_of(Datapath *, PyObject *arguments);
PyObject *outbox_sizes(Datapath *, PyObject *arguments);
PyObject *shed_pieces(Datapath *, PyObject *arguments);
PyObject *take_pieces(Datapath *, PyObject *arguments);

/* streams.c, holders.c and stream_methods.c */
bool serve_stream(Datapath *, Link *, Frame body); /* False leaves the frame to Python. */
bool is_offloaded(void *datapath, i64 holder);
void note_runs(Datapath *);
void serve_holders(Datapath *);
double holders_due_at(Datapath *);
void shrink_holders(Datapath *);
void free_streams(Datapath *); /* This and the next four need the GIL. */
PyObject *add_relay(Datapath *, PyObject *arguments);
PyObject *remove_relays(Datapath *, PyObject *arguments);
PyObject *offload_holder(Datapath *, PyObject *arguments);
PyObject *reclaim_holder(Datapath *, PyObject *arguments);

/* leases.c */
bool serve_lease(Datapath *, Link *, Frame body); /* False leaves the frame to Python. */
void renew_leases(Datapath *);
double leases_due_at(Datapath *);
void write_ahead(Datapath *);

/* hosts.c */
void police_kept(Datapath *, Intake *plain);
void empty_socket(Datapath *, int socket);
void serve_intake(Datapath *, Intake *);
Policer *find_policer(Datapath *, u32 vni);
bool deliver(Datapath *, Outlet *);
PyObject *set_batch_budget(Datapath *, PyObject *arguments); /* This and the next two need the GIL. */
PyObject *lane_backlogs(Datapath *, PyObject *arguments);
PyObject *shed_lane(Datapath *, PyObject *arguments);
