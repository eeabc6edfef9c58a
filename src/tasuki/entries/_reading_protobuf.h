/* Rows in P4Runtime's `Update` messages. The numbers of their fields are those of p4runtime.proto. */

#define VARINT(number) ((number) << 3)
#define BYTES(number) ((number) << 3 | 2)

/* One field of a message. It has a `number` or a `content`, as its tag says. */
typedef struct {
    u64 tag, number;
    Text content;
} Part;

static inline bool take_varint(Text *text, u64 *number) {
    *number = 0;
    for (int shift = 0; shift < 63 && text->at < text->end; shift += 7) {
        *number |= (u64)(*text->at & 0x7F) << shift;
        if (*text->at++ < 0x80)
            return !shift || text->at[-1]; /* Parsers differ on numbers that are padded. */
    }
    return false;
}

static inline bool take_field(Text *text, Part *part) {
    if (!take_varint(text, &part->tag) || part->tag & 5 || !take_varint(text, &part->number))
        return false;
    u64 size = part->tag & 2 ? part->number : 0;
    if (size > (u64)(text->end - text->at))
        return false;
    part->content = (Text){text->at, text->at + size};
    text->at += size;
    return true;
}

/* Takes the next field if it has this tag. Encoders write fields in the order of their numbers. */
static inline bool take_tagged(Text *text, u64 tag, Part *part) {
    Text after = *text;
    if (!take_field(&after, part) || part->tag != tag)
        return false;
    *text = after;
    return true;
}

static inline u64 take_integer(Text *text, int number) {
    Part part;
    return take_tagged(text, VARINT(number), &part) ? part.number : 0;
}

/* Replaces a message by the content of its one remaining field. */
static inline bool enter(Text *text, int number) {
    Part part;
    if (!take_tagged(text, BYTES(number), &part) || text->at != text->end)
        return false;
    *text = part.content;
    return true;
}

static inline bool take_bytestring(Text *text, int field, unsigned bits, Number *number) {
    Part part;
    if (!take_tagged(text, BYTES(field), &part) || !part.number || part.number > sizeof *number)
        return false;
    for (*number = 0; part.content.at < part.content.end;)
        *number = *number << 8 | *part.content.at++;
    return *number <= ones(bits);
}

static inline int place_of_id(const Fields *fields, u64 id) {
    for (int i = 0; i < fields->count; i++)
        if (fields->each[i].id == id)
            return i;
    return -1;
}

static bool read_field_match(Text text, Row *row, u64 *given) {
    static const int numbers[] = {[EXACT] = 2, [TERNARY] = 3, [LPM] = 4, [RANGE] = 6, [OPTIONAL] = 7};
    int place = place_of_id(&row->table->keys, take_integer(&text, 1));
    if (!is_first(given, place))
        return false;
    const Field *key = &row->table->keys.each[place];
    Number all = ones(key->bits), value, other = all;
    if (key->kind > OPTIONAL || !enter(&text, numbers[key->kind]) || !take_bytestring(&text, 1, key->bits, &value))
        return false;
    if ((key->kind == TERNARY || key->kind == RANGE) && !take_bytestring(&text, 2, key->bits, &other))
        return false;
    if (key->kind == LPM) {
        u64 length = take_integer(&text, 2);
        other = length <= key->bits ? all ^ ones(key->bits - length) : 0;
    }
    if (text.at != text.end)
        return false;
    if (key->kind == RANGE) {
        row->firsts[place] = value, row->seconds[place] = other;
        return value <= other && (value || other != all);
    }
    row->firsts[place] = other, row->seconds[place] = value;
    return other && !(value & ~other);
}

static bool read_table_action(Text text, Row *row) {
    if (!enter(&text, 1))
        return false;
    u64 id = take_integer(&text, 1), given = 0;
    for (Py_ssize_t i = 0; i < row->table->action_count && !row->action; i++)
        row->action = row->table->actions[i].id == id ? &row->table->actions[i] : NULL;
    if (!row->action)
        return false;
    const Fields *parameters = &row->action->parameters;
    for (Part part; take_tagged(&text, BYTES(4), &part);) {
        int place = place_of_id(parameters, take_integer(&part.content, 2));
        if (!is_first(&given, place) ||
            !take_bytestring(&part.content, 3, parameters->each[place].bits, &row->arguments[place]) ||
            part.content.at != part.content.end)
            return false;
    }
    return text.at == text.end && given == ones(parameters->count);
}

static bool read_update(Text text, const Reader *self, Row *row) {
    u64 verb = take_integer(&text, 1), given = 0;
    if (verb < INSERT || verb > DELETE || !enter(&text, 2) || !enter(&text, 2))
        return false;
    row->verb = verb, row->table = NULL, row->action = NULL;
    u64 id = take_integer(&text, 1);
    for (Py_ssize_t i = 0; i < self->table_count && !row->table; i++)
        row->table = self->tables[i].id == id ? &self->tables[i] : NULL;
    if (!row->table)
        return false;
    Part part;
    while (take_tagged(&text, BYTES(2), &part))
        if (!read_field_match(part.content, row, &given))
            return false;
    if (take_tagged(&text, BYTES(3), &part) ? !read_table_action(part.content, row) : verb != DELETE)
        return false;
    row->priority = take_integer(&text, 4);
    row->timeout_ns = take_integer(&text, 9);
    return text.at == text.end && complete_match(row, given) && row->priority <= INT32_MAX &&
           !row->priority == !row->table->has_priorities && (!row->timeout_ns || row->table->has_timeouts);
}

static PyObject *read_protobuf(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Reader self = {0};
    PyObject *updates, *tables;
    if (!PyArg_ParseTuple(arguments, "O!O!", &PyList_Type, &updates, &PyList_Type, &tables))
        return NULL;
    bool goes_on = begin(&self, tables);
    for (Py_ssize_t i = 0; goes_on && i < PyList_GET_SIZE(updates); i++) {
        PyObject *update = PyList_GET_ITEM(updates, i);
        Row row;
        if (!PyBytes_Check(update))
            goes_on = PyErr_BadArgument();
        else if (read_update(text_of(update), &self, &row))
            goes_on = add_row(&self, &row);
        else
            goes_on = add_unread(&self, text_of(update));
    }
    return finish(&self);
}

static PyObject *cut_protobuf(PyObject *Py_UNUSED(module), PyObject *arguments) {
    PyObject *given, *parts;
    Py_ssize_t start, tag, most;
    if (!PyArg_ParseTuple(arguments, "SnnnO!", &given, &start, &tag, &most, &PyList_Type, &parts))
        return NULL;
    Text text = text_of(given);
    text.at += Py_MIN((size_t)start, (size_t)PyBytes_GET_SIZE(given));
    for (Part part; most-- && take_tagged(&text, tag, &part);)
        if (!append_bytes(parts, part.content.at, part.content.end))
            return NULL;
    return PyLong_FromSsize_t(text.at - text_of(given).at);
}
