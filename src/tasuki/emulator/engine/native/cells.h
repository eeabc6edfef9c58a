/* A register's cells to and from records, in bulk. `Cells` in ../cells.py describes the buffers. */
#pragma once
#include "records.h"

/* How far this process's program clock is ahead of the monotonic clock. See program_clock.py. */
extern i64 clock_lead_us;
PyObject *set_clock_lead(PyObject *module, PyObject *arguments);

enum { DIRTY = 1, CLEAN };

typedef struct {
    Py_buffer values, marks;
    u32 value_bytes;
    size_t stride, size;
} Cells;

/* Sets the stride, and the size that both buffers have room for. */
void measure_cells(Cells *);
/* The only one here that needs the GIL. */
void release_cells(Cells *);

/* Appends the cells that have `mark`, and gives them `new_mark`. */
void collect_records(Cells *, u8 mark, u8 new_mark, Buffer *records);
bool records_fit(Cells *, Frame records);
/* The records must fit. */
void store_records(Cells *, Frame records, u8 mark);

/* For a meter's buckets, the twins of what `BucketCells` in ../buckets.py does to records. */
bool has_time_at(Cells *, size_t position);
void append_boot_time(Buffer *records);
/* Cuts the sender's boot time off, if the records have one. Returns what is to be added to their times. */
i64 take_boot_time(Cells *, Frame *records);
/* Changes the stored cells that the records name. */
void shift_times(Cells *, Frame records, size_t position, i64 lag_us);
