/* A heap whose pages a forked process can share again after it has written to them. See shared_heap.py. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <fcntl.h>
#include <stdbool.h>
#include <sys/mman.h>

enum { PAGE_BYTES = 4096, PAGE_WORDS = PAGE_BYTES / sizeof(size_t), MOST_PAGES = 1 << 17, GRAIN_BYTES = 16 };

/* No process holds this many references to one object, so a count that has it added never falls to zero. */
static const Py_ssize_t LASTING = 1 << 30;

typedef struct {
    uint64_t expendable[PAGE_WORDS / 64]; /* a bit for each word that may go back to its sealed value */
    size_t block_bytes;
} Page;

static char *heap;
static Page *pages;
static size_t page_count;
static void *free_blocks[PAGE_BYTES / GRAIN_BYTES + 1];
static PyMemAllocatorEx usual;
static bool is_sealed;
static int sealed_file = -1;

static bool is_in_heap(const void *address) {
    return (uintptr_t)address - (uintptr_t)heap < page_count * PAGE_BYTES;
}

static Page *page_of(const void *address) {
    return &pages[((const char *)address - heap) / PAGE_BYTES];
}

/* Allocation. A page has blocks of one size, and no block lies on two pages. */

static void add_free_block(void *block) {
    void **first = &free_blocks[page_of(block)->block_bytes / GRAIN_BYTES];
    *(void **)block = *first;
    *first = block;
}

static void *allocate(void *context, size_t bytes) {
    if (is_sealed || !bytes || bytes > PAGE_BYTES || page_count == MOST_PAGES)
        return usual.malloc(context, bytes);
    const size_t grains = (bytes + GRAIN_BYTES - 1) / GRAIN_BYTES;
    if (!free_blocks[grains]) {
        char *page = heap + page_count * PAGE_BYTES;
        const size_t block_bytes = pages[page_count++].block_bytes = grains * GRAIN_BYTES;
        for (size_t block = PAGE_BYTES / block_bytes; block--;)
            add_free_block(page + block * block_bytes);
    }
    void *block = free_blocks[grains];
    free_blocks[grains] = *(void **)block;
    return block;
}

static void *allocate_zeros(void *context, size_t count, size_t each_bytes) {
    if (count * each_bytes > PAGE_BYTES) /* Python has checked that the product fits. */
        return usual.calloc(context, count, each_bytes);
    void *block = allocate(context, count * each_bytes);
    return block ? memset(block, 0, count * each_bytes) : NULL;
}

static void release(void *context, void *block) {
    if (!is_in_heap(block))
        usual.free(context, block);
    else if (!is_sealed)
        add_free_block(block);
}

static void *reallocate(void *context, void *block, size_t bytes) {
    if (!is_in_heap(block))
        return block ? usual.realloc(context, block, bytes) : allocate(context, bytes);
    void *moved = allocate(context, bytes);
    if (moved) {
        memcpy(moved, block, Py_MIN(bytes, page_of(block)->block_bytes));
        release(context, block);
    }
    return moved;
}

static void use_for_objects(PyMemAllocatorEx allocator) {
    PyMem_SetAllocator(PYMEM_DOMAIN_MEM, &allocator);
    PyMem_SetAllocator(PYMEM_DOMAIN_OBJ, &allocator);
}

/* With other pages, or with the allocator that checks for faults, the process goes without. */
static PyObject *begin(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(nothing)) {
    if (heap)
        Py_RETURN_NONE;
    PyMemAllocatorEx for_buffers;
    PyMem_GetAllocator(PYMEM_DOMAIN_MEM, &for_buffers);
    PyMem_GetAllocator(PYMEM_DOMAIN_OBJ, &usual);
    if (memcmp(&usual, &for_buffers, sizeof usual) || sysconf(_SC_PAGESIZE) != PAGE_BYTES)
        Py_RETURN_NONE;
    const size_t heap_bytes = (size_t)MOST_PAGES * PAGE_BYTES;
    char *room = mmap(NULL, heap_bytes + MOST_PAGES * sizeof(Page), PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (room == MAP_FAILED)
        Py_RETURN_NONE;
    heap = room, pages = (Page *)(room + heap_bytes);
    use_for_objects((PyMemAllocatorEx){usual.ctx, allocate, allocate_zeros, reallocate, release});
    Py_RETURN_NONE;
}

static PyObject *is_open(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(nothing)) {
    return PyBool_FromLong(heap && !is_sealed);
}

/* Sealing */

static bool is_expendable(const Page *page, size_t word) {
    return page->expendable[word / 64] >> word % 64 & 1;
}

static size_t word_of(const void *address) {
    return (uintptr_t)address % PAGE_BYTES / sizeof(size_t);
}

/* Takes in every word that has one of these bytes. */
static void make_expendable(const void *from, const void *until) {
    for (const char *at = (const char *)from - (uintptr_t)from % sizeof(size_t); at < (const char *)until; at += sizeof(size_t))
        page_of(at)->expendable[word_of(at) / 64] |= (uint64_t)1 << word_of(at) % 64;
}

static int make_lasting(PyObject *object, void *Py_UNUSED(nothing));

static void make_parts_lasting(PyObject *object) {
    if (PyObject_IS_GC(object))
        Py_TYPE(object)->tp_traverse(object, make_lasting, NULL);
    PyObject *key;
    for (Py_ssize_t position = 0; PyDict_Check(object) && PyDict_Next(object, &position, &key, NULL);)
        make_lasting(key, NULL);
    if (PyCode_Check(object)) {
        PyCodeObject *code = (PyCodeObject *)object;
        PyObject *parts[] = {code->co_consts, code->co_names, code->co_localsplusnames, code->co_name, code->co_qualname};
        for (size_t part = 0; part < Py_ARRAY_LENGTH(parts); part++)
            make_lasting(parts[part], NULL);
    }
}

/* What Python 3.11 learns as it runs a function: how often it has, the instructions that it has specialised with their
 * caches, and the number by which other functions' caches know it. */
static void make_specialisation_expendable(PyObject *object) {
#if PY_VERSION_HEX < 0x030C0000
    if (PyCode_Check(object)) {
        PyCodeObject *code = (PyCodeObject *)object;
        make_expendable(&code->co_warmup, &code->co_warmup + 1);
        make_expendable(code->co_code_adaptive, code->co_code_adaptive + _PyCode_NBYTES(code));
    } else if (PyFunction_Check(object)) {
        uint32_t *version = &((PyFunctionObject *)object)->func_version;
        make_expendable(version, version + 1);
    }
#else
    (void)object;
#endif
}

/* The parts of an object that the collector tracks are left to `seal`, so the recursion stays shallow. */
static int make_lasting(PyObject *object, void *Py_UNUSED(nothing)) {
    if (is_in_heap(object) && !is_expendable(page_of(object), word_of(object))) {
        Py_SET_REFCNT(object, Py_REFCNT(object) + LASTING);
        make_expendable(object, &object->ob_type);
        make_specialisation_expendable(object);
        if (!PyObject_GC_IsTracked(object))
            make_parts_lasting(object);
    }
    return 0;
}

/* Returns a file with the heap's content that nothing can change, or -1. */
static int copy_to_file(size_t bytes) {
    const int file = memfd_create("tasuki-heap", MFD_CLOEXEC | MFD_ALLOW_SEALING);
    if (file < 0)
        return -1;
    errno = ENOSPC; /* A short write sets none. */
    if (write(file, heap, bytes) == (ssize_t)bytes && !fcntl(file, F_ADD_SEALS, F_SEAL_WRITE | F_SEAL_SHRINK))
        return file;
    close(file);
    return -1;
}

static PyObject *seal(PyObject *Py_UNUSED(module), PyObject *tracked) {
    if (!PyList_Check(tracked) || !heap || is_sealed)
        return PyErr_Format(PyExc_RuntimeError, "only an open heap can be sealed, with a list of objects");
    for (Py_ssize_t index = 0; index < PyList_GET_SIZE(tracked); index++) {
        make_lasting(PyList_GET_ITEM(tracked, index), NULL);
        make_parts_lasting(PyList_GET_ITEM(tracked, index));
    }
    is_sealed = true;
    use_for_objects((PyMemAllocatorEx){usual.ctx, usual.malloc, usual.calloc, reallocate, release});
    const size_t bytes = page_count * PAGE_BYTES;
    munmap(heap + bytes, (MOST_PAGES - page_count) * PAGE_BYTES);
    const int file = copy_to_file(bytes);
    if (file < 0 || mmap(heap, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_FIXED, file, 0) == MAP_FAILED)
        return PyErr_SetFromErrno(PyExc_OSError);
    sealed_file = file;
    Py_RETURN_NONE;
}

/* Sharing again */

static bool is_as_good_as_sealed(size_t number) {
    size_t sealed[PAGE_WORDS];
    if (pread(sealed_file, sealed, PAGE_BYTES, number * PAGE_BYTES) != PAGE_BYTES)
        return false;
    const size_t *own = (const size_t *)(heap + number * PAGE_BYTES);
    for (size_t word = 0; word < PAGE_WORDS; word++)
        if (own[word] != sealed[word] && !is_expendable(&pages[number], word))
            return false;
    return true;
}

/* The kernel's entry for a page says whether it is in memory, and whether it is a file's. */
static bool is_own_copy(uint64_t entry) {
    return entry >> 63 && !(entry >> 61 & 1);
}

static PyObject *share_again(PyObject *Py_UNUSED(module), PyObject *Py_UNUSED(nothing)) {
    if (sealed_file < 0)
        return PyLong_FromLong(0);
    const int page_map = open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC);
    if (page_map < 0)
        return PyErr_SetFromErrno(PyExc_OSError);
    size_t shared = 0;
    for (size_t first = 0; first < page_count; first += PAGE_WORDS) {
        uint64_t entries[PAGE_WORDS] = {0};
        if (pread(page_map, entries, sizeof entries, ((uintptr_t)heap / PAGE_BYTES + first) * sizeof *entries) < 0)
            break;
        for (size_t number = first; number < Py_MIN(first + PAGE_WORDS, page_count); number++)
            if (is_own_copy(entries[number - first]) && is_as_good_as_sealed(number))
                shared += !madvise(heap + number * PAGE_BYTES, PAGE_BYTES, MADV_DONTNEED);
    }
    close(page_map);
    return PyLong_FromSize_t(shared * PAGE_BYTES);
}

static PyMethodDef methods[] = {
    {"begin", begin, METH_NOARGS, NULL},
    {"is_open", is_open, METH_NOARGS, NULL},
    {"seal", seal, METH_O, NULL},
    {"share_again", share_again, METH_NOARGS, NULL},
    {0},
};

static PyModuleDef module = {PyModuleDef_HEAD_INIT, .m_name = "_shared_heap", .m_methods = methods};

PyMODINIT_FUNC PyInit__shared_heap(void) {
    return PyModuleDef_Init(&module);
}
