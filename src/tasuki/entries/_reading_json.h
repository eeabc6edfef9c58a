/* Rows in JSON. The caller has checked the syntax, though no text can make this read out of bounds. */

static inline u8 peek(Text *text) {
    while (text->at < text->end && *text->at <= ' ')
        text->at++;
    return text->at < text->end ? *text->at : 0;
}

static inline bool take(Text *text, u8 character) {
    return peek(text) == character && text->at++;
}

/* Takes a string that has no escapes. */
static inline bool take_string(Text *text, Text *content) {
    if (!take(text, '"'))
        return false;
    const u8 *at = text->at;
    while (at < text->end && *at != '"' && *at != '\\')
        at++;
    *content = (Text){text->at, at};
    text->at = at;
    return at < text->end && *text->at++ == '"';
}

/* Takes any value, and returns it. */
static Text take_value(Text *text) {
    static const bool matters[256] = {['"'] = 1, ['{'] = 1, ['['] = 1, ['}'] = 1, [']'] = 1, [','] = 1};
    peek(text);
    const u8 *start = text->at, *at = start, *end = text->end;
    for (size_t depth = 0; at < end; at++) {
        if (!matters[*at])
            continue;
        if (*at == '"') {
            while (++at < end && *at != '"')
                at += *at == '\\';
        } else if (*at == '{' || *at == '[')
            depth++;
        else if (!depth)
            break;
        else
            depth -= *at != ',';
    }
    for (text->at = at = Py_MIN(at, end); at > start && at[-1] <= ' ';)
        at--;
    return (Text){start, at};
}

static inline unsigned digit_of(u8 character) {
    unsigned decimal = character - '0', letter = (character | 0x20) - 'a';
    return decimal < 10 ? decimal : letter < 6 ? letter + 10 : 16;
}

static inline bool take_digits(Text *text, unsigned base, int most, Number *number) {
    const u8 *start = text->at;
    for (*number = 0; text->at < text->end && digit_of(*text->at) < base; text->at++)
        *number = *number * base + digit_of(*text->at);
    return text->at > start && text->at - start <= most && (base == 16 || *start != '0' || text->at == start + 1);
}

static inline bool read_octets(Text text, int count, u8 separator, unsigned base, Number *number) {
    Number octet;
    for (*number = 0; take_digits(&text, base, base == 16 ? 2 : 3, &octet) && octet < 256;) {
        *number = *number << 8 | octet;
        if (!--count || text.at == text.end || *text.at++ != separator)
            break;
    }
    return !count && text.at == text.end;
}

static bool read_ipv6(Text text, Number *number) {
    char written[INET6_ADDRSTRLEN] = "";
    u8 octets[16];
    size_t size = text.end - text.at;
    if (size >= sizeof written || memchr(text.at, '.', size) ||
        inet_pton(AF_INET6, memcpy(written, text.at, size), octets) != 1)
        return false;
    for (int i = 0; i < 16; i++)
        *number = *number << 8 | octets[i];
    return true;
}

static bool read_string_as_number(Text text, Number *number) {
    if (read_octets(text, 4, '.', 10, number) || read_octets(text, 6, ':', 16, number))
        return true;
    bool is_hexadecimal = text.end - text.at > 2 && !memcmp(text.at, "0x", 2);
    Text digits = {text.at + 2 * is_hexadecimal, text.end};
    bool is_read = is_hexadecimal ? take_digits(&digits, 16, 32, number) : take_digits(&digits, 10, 38, number);
    return (is_read && digits.at == digits.end) || read_ipv6(text, number);
}

/* What follows the digits of a fraction is no comma or bracket, so the caller gives up on one. */
static inline bool take_number(Text *text, unsigned bits, Number *number) {
    Text content;
    bool is_read = peek(text) == '"' ? take_string(text, &content) && read_string_as_number(content, number)
                                     : take_digits(text, 10, 38, number);
    return is_read && *number <= ones(bits);
}

/* Takes an object's key and its colon. Returns the place of the field with that name, or -1. */
static inline int take_name(Text *text, const Fields *fields) {
    Text name;
    if (take_string(text, &name) && take(text, ':'))
        for (int i = 0; i < fields->count; i++)
            if (same(name, fields->each[i].name))
                return i;
    return -1;
}

static bool take_match(Text *text, const Field *key, Number *first, Number *second) {
    Number value, other = 0, all = ones(key->bits);
    bool is_list = take(text, '[');
    if (!take_number(text, key->bits, &value))
        return false;
    bool is_pair = is_list && take(text, ',');
    if (is_pair && (key->kind == LPM ? peek(text) == '"' || !take_number(text, 8, &other) || other > key->bits
                                     : !take_number(text, key->bits, &other)))
        return false;
    if (is_list && !take(text, ']'))
        return false;
    if (key->kind == RANGE) {
        *first = value, *second = other;
        return is_pair && value <= other;
    }
    *first = !is_pair ? all : key->kind == LPM ? all ^ ones(key->bits - other) : other;
    *second = value & *first;
    return key->kind == TERNARY || is_pair == (key->kind == LPM);
}

static bool take_matches(Text *text, Row *row) {
    const Fields *keys = &row->table->keys;
    u64 given = 0;
    if (!take(text, '{'))
        return false;
    do {
        int place = take_name(text, keys);
        if (!is_first(&given, place) ||
            !take_match(text, &keys->each[place], &row->firsts[place], &row->seconds[place]))
            return false;
    } while (take(text, ','));
    return take(text, '}') && complete_match(row, given);
}

static bool take_arguments(Text *text, Row *row) {
    const Fields *parameters = &row->action->parameters;
    u64 given = 0;
    if (!take(text, '{'))
        return false;
    for (int i = 0; i < parameters->count; i++) {
        int place = i && !take(text, ',') ? -1 : take_name(text, parameters);
        if (!is_first(&given, place) || !take_number(text, parameters->each[place].bits, &row->arguments[place]))
            return false;
    }
    return take(text, '}');
}

static bool take_table(Text *text, const Reader *self, Row *row) {
    Text name;
    if (take_string(text, &name))
        for (Py_ssize_t i = 0; i < self->table_count && !row->table; i++)
            row->table = same(name, self->tables[i].name) ? &self->tables[i] : NULL;
    return row->table;
}

static bool take_action(Text *text, Row *row) {
    Text name;
    if (take_string(text, &name))
        for (Py_ssize_t i = 0; i < row->table->action_count && !row->action; i++)
            row->action = same(name, row->table->actions[i].alias) ? &row->table->actions[i] : NULL;
    return row->action;
}

/* Each part of a row needs only those before it here. */
enum { TABLE, PRIORITY, TIMEOUT, MATCH, ACTION, ARGUMENTS, PARTS };

static inline int part_named(Text name) {
    return IS(name, "table")             ? TABLE
           : IS(name, "match")           ? MATCH
           : IS(name, "action_name")     ? ACTION
           : IS(name, "action_params")   ? ARGUMENTS
           : IS(name, "priority")        ? PRIORITY
           : IS(name, "idle_timeout_ns") ? TIMEOUT
                                         : -1;
}

static bool take_part(Text *text, int part, const Reader *self, Row *row) {
    Number number;
    switch (part) {
    case TABLE:
        return take_table(text, self, row);
    case MATCH:
        return row->table && take_matches(text, row);
    case ACTION:
        return row->table && take_action(text, row);
    case ARGUMENTS:
        return row->action && take_arguments(text, row);
    }
    if (peek(text) == '"' || !take_number(text, part == PRIORITY ? 31 : 63, &number))
        return false;
    *(part == PRIORITY ? &row->priority : &row->timeout_ns) = number;
    return true;
}

static bool take_row(Text *text, const Reader *self, Row *row) {
    Text name, put_off[PARTS] = {0};
    u64 given = 0;
    row->table = NULL, row->action = NULL, row->priority = row->timeout_ns = 0;
    if (!take(text, '{'))
        return false;
    do {
        int part = take_string(text, &name) && take(text, ':') ? part_named(name) : -1;
        if (!is_first(&given, part))
            return false;
        if (part == ARGUMENTS ? !row->action : part >= MATCH && !row->table)
            put_off[part] = take_value(text);
        else if (!take_part(text, part, self, row))
            return false;
    } while (take(text, ','));
    for (int part = MATCH; part < PARTS; part++)
        if (put_off[part].at && !take_part(&put_off[part], part, self, row))
            return false;
    if (!take(text, '}') || !(given >> MATCH & 1) || (row->timeout_ns && !row->table->has_timeouts))
        return false;
    row->priority *= row->table->has_priorities;
    return row->verb == DELETE || (row->action && (given >> ARGUMENTS & 1 || !row->action->parameters.count));
}

static PyObject *read_json(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Reader self = {0};
    Row row;
    PyObject *given, *tables;
    int with_orders;
    if (!PyArg_ParseTuple(arguments, "SO!ip", &given, &PyList_Type, &tables, &row.verb, &with_orders))
        return NULL;
    self.order_bytes = with_orders ? 8 : 0;
    Text text = text_of(given);
    for (bool goes_on = begin(&self, tables) && peek(&text); goes_on; goes_on = goes_on && take(&text, ',')) {
        Text after = text;
        if (take_row(&after, &self, &row))
            text = after, goes_on = add_row(&self, &row);
        else
            goes_on = add_unread(&self, take_value(&text));
    }
    return finish(&self);
}

static inline u64 hash_of(Text text) {
    u64 hash = 0, word;
    for (; text.end - text.at >= 8; text.at += 8) {
        memcpy(&word, text.at, 8);
        hash = (hash ^ word) * 0x9E3779B97F4A7C15;
        hash ^= hash >> 32;
    }
    return hash;
}

static PyObject *cut_json(PyObject *Py_UNUSED(module), PyObject *arguments) {
    Py_buffer given;
    Py_ssize_t least_bytes, usual_bytes, count = 0;
    if (!PyArg_ParseTuple(arguments, "y*nn", &given, &least_bytes, &usual_bytes))
        return NULL;
    const u8 *first = given.buf, *start = first;
    Text text = {first, first + given.len};
    PyObject *cuts = PyList_New(0);
    for (bool goes_on = cuts && take(&text, '[') && peek(&text) != ']'; goes_on;) {
        bool is_a_name = peek(&text) == '"';
        Text row = take_value(&text);
        start = count++ ? start : row.at;
        goes_on = take(&text, ',');
        bool is_chosen = row.end - start >= least_bytes &&
                         (Py_ssize_t)(hash_of(row) % Py_MAX(usual_bytes, 1)) < row.end - row.at;
        if (is_chosen || is_a_name || !goes_on || peek(&text) == '"' || row.end - start > 8 * usual_bytes) {
            if (!append_new(cuts, Py_BuildValue("nnn", start - first, row.end - first, count))) {
                Py_CLEAR(cuts);
                break;
            }
            count = 0;
        }
    }
    PyBuffer_Release(&given);
    return cuts;
}
