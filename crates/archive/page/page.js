// Plots a total over time, and shows the view under a slider. What sites have written reaches the page only as text.

const POINTS = 300;
const ROWS_MAX = 200;
const VALUE_CHARACTERS_MAX = 1000;
const FIELDS_MAX = 200;
const STATUS_MS = 2000;
/** Longer than the archive waits for a time to be final. */
const PATIENCE_MS = 8000;
const [WIDTH, HEIGHT] = [1000, 200];

const $ = (id) => document.getElementById(id);
const iso = (ms) => new Date(ms).toISOString();
let token = null;
let status = null;
/** By the archive's clock, at its last status. */
let now = 0;
/** What the plot and the slider are for. */
let question = null;
/** The time of the view that is shown. */
let seenAt = null;
let plotting = new AbortController();
let isShowing = false;
/** What to do again once the archive answers. */
const retries = new Set();

async function get(path, query = {}, signal = AbortSignal.timeout(PATIENCE_MS)) {
  const given = Object.entries(query).filter(([, value]) => value !== "");
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  const answer = await fetch(`${path}?${new URLSearchParams(given)}`, { headers, signal });
  if (answer.ok) return answer;
  throw Object.assign(new Error((await answer.json()).message), { status: answer.status });
}

const wordsFor = (error) => (error.name === "TimeoutError" ? "The archive does not answer." : error.message);

/** A refusal would only come again. */
const mayPass = (error) => !(error.status < 500);

async function* rowsOf(answer) {
  const reader = answer.body.pipeThrough(new TextDecoderStream()).getReader();
  for (let rest = "", part; !(part = await reader.read()).done; ) {
    const lines = (rest + part.value).split("\n");
    rest = lines.pop();
    yield* lines.map((line) => JSON.parse(line));
  }
}

function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

const xOf = (ms) => (WIDTH * (Math.min(Math.max(ms, question.from), question.until) - question.from)) / (question.until - question.from);

/** Each run of points is one line, and a gap lies between two runs. */
function drawPlot(runs, gaps) {
  const totals = runs.flat().map(([, total]) => total);
  const [low, high] = [Math.min(...totals), Math.max(...totals)];
  const yOf = (total) => (high > low ? HEIGHT * (0.95 - (0.9 * (total - low)) / (high - low)) : HEIGHT / 2);
  // A total holds until the next, so the line has steps.
  const path = (run) => run.map(([ms, total], at) => (at ? `H${xOf(ms)}V${yOf(total)}` : `M${xOf(ms)} ${yOf(total)}h0`)).join("");
  $("line").setAttribute("d", runs.map(path).join(""));
  $("gaps").replaceChildren(...gaps.map(({ from, until }) => {
    const [left, right] = [xOf(Date.parse(from)), xOf(until ? Date.parse(until) : Infinity)];
    const box = document.createElementNS($("plot").namespaceURI, "rect");
    Object.entries({ x: left, width: right - left, height: HEIGHT }).forEach((it) => box.setAttribute(...it));
    return box;
  }));
  const marks = !totals.length ? [] : high > low ? [high, low] : [low];
  $("scale").replaceChildren(...marks.map((textContent) => element("span", { textContent })));
  $("range").textContent = totals.length ? `Between ${low} and ${high}` : "";
}

/** The totals that were in force at each step, and at the very end. */
async function* series({ field, slots, from, until }, signal) {
  const rows = async (span) => rowsOf(await get("/v1/totals", { field, slots, until: iso(until), ...span }, signal));
  let reached = "";
  for await (const row of await rows({ from: iso(from), step_ms: Math.floor((until - from) / POINTS) })) {
    reached = row.seen_at ?? row.gap.from;
    yield row;
  }
  for await (const row of await rows({ from: iso(until) })) if (row.seen_at > reached) yield row;
}

async function plot() {
  plotting.abort();
  const own = (plotting = new AbortController());
  const { field, from, until } = question;
  const [runs, gaps] = [[[]], []];
  drawPlot(runs, status.gaps.filter((gap) => Date.parse(gap.from) < until && !(Date.parse(gap.until) < from)));
  if (!field) return void ($("range").textContent = "Name a field of the sites' JSON values to plot its total.");
  const holdUntil = (ms) => runs.at(-1).push(...runs.at(-1).slice(-1).map(([, total]) => [ms, total]));
  let [timer, hasViews] = [null, false];
  const waitAfresh = () => {
    clearTimeout(timer);
    timer = setTimeout(() => own.abort(new DOMException("", "TimeoutError")), PATIENCE_MS);
  };
  try {
    waitAfresh();
    for await (const row of series(question, own.signal)) {
      waitAfresh();
      const ms = Date.parse(row.gap?.from ?? row.seen_at);
      // A view from before a gap in which the span begins says nothing of the span.
      if (row.gap && ms < from) [runs.length, hasViews] = [0, false];
      else holdUntil(ms);
      if (row.gap) gaps.push(row.gap);
      else hasViews = true;
      // A total of no slots is no figure.
      if (row.counted) runs.at(-1).push([ms, row.total]);
      else runs.push([]);
      drawPlot(runs, gaps);
    }
    holdUntil(until);
    drawPlot(runs, gaps);
    const causes = [...new Set(gaps.map((gap) => gap.cause))].join(", ");
    $("range").textContent ||= hasViews ? "No slot has a number at that field." : `The archive has no view of this span (${causes}).`;
  } catch (error) {
    if (own !== plotting) return;
    $("range").textContent = `The plot is incomplete: ${wordsFor(own.signal.reason ?? error)}`;
    if (mayPass(error)) retries.add(plot);
  } finally {
    clearTimeout(timer);
  }
}

/** Spells out what could hide or reorder other text, but for line breaks and tabs. */
function textOf(base64) {
  const bytes = Uint8Array.from(atob(base64), (character) => character.charCodeAt(0));
  return new TextDecoder().decode(bytes).trimEnd().replace(/(?!\r?\n|\t)\p{C}/gu, (it) => `\\u{${it.codePointAt(0).toString(16)}}`);
}

/** The JSON pointers to the numbers in `value`. */
function fieldsIn(value, pointer = "") {
  if (typeof value === "number") return [pointer];
  const members = typeof value === "object" && pointer.length < 200 ? Object.entries(value ?? {}) : [];
  return members.flatMap(([key, member]) => fieldsIn(member, `${pointer}/${key.replaceAll("~", "~0").replaceAll("/", "~1")}`));
}

function suggestFields(texts) {
  const fields = texts.flatMap((text) => {
    try {
      return fieldsIn(JSON.parse(text));
    } catch {
      return [];
    }
  });
  $("fields").replaceChildren(...[...new Set(fields)].slice(0, FIELDS_MAX).map((value) => element("option", { value })));
}

/** The start of a long value, with a button for the rest. */
function valueCell(text) {
  const cell = element("td", { textContent: text.slice(0, VALUE_CHARACTERS_MAX) });
  const onclick = () => (cell.textContent = text);
  if (text.length > VALUE_CHARACTERS_MAX) cell.append("… ", element("button", { textContent: "Show all", onclick }));
  return cell;
}

function drawView(view) {
  const shown = view.slots.slice(0, ROWS_MAX);
  const texts = shown.map((slot) => textOf(slot.value ?? ""));
  $("rows").replaceChildren(...shown.map((slot, at) => {
    const marks = ["equivocated", "void", "lost", "retired"].filter((mark) => slot[mark] || view[mark]?.includes(slot.slot));
    const cells = [slot.slot, slot.seq, marks.join(", ")];
    return element("tr", {}, ...cells.map((textContent) => element("td", { textContent })), valueCell(texts[at]));
  }));
  const more = view.slots.length - shown.length;
  $("more").textContent = more ? `${more} more slots are not shown. Choose slots to see them.` : "";
  suggestFields(texts);
}

async function showAt(at, { field, slots }) {
  const answer = await get("/v1/scan", { at, slots });
  const [view, gap] = [await answer.json(), JSON.parse(answer.headers.get("Stillframe-Gap"))];
  const time = answer.headers.get("Stillframe-Seen-At");
  const sum = field && (await (await get("/v1/totals", { field, slots, from: time, until: time })).json());
  seenAt = time;
  $("total").textContent = sum.counted ? sum.total : "";
  $("moment").textContent = `${sum.counted ? `from ${sum.counted} slots, in round` : "Round"} ${view.round}, seen at ${time}`;
  $("doubt").textContent = gap ? `${at} is in a gap (${gap.cause}). This view is from before it, so the fleet may have looked different.` : "";
  drawView(view);
}

const sliderTime = () => Math.round($("time").valueAsNumber);

/** One request at a time, and then the next for wherever the slider has got to. */
async function show() {
  const [time, asked] = [sliderTime(), question];
  $("needle").setAttribute("transform", `translate(${xOf(time)})`);
  $("time").ariaValueText = $("at").textContent = iso(time);
  if (isShowing) return;
  $("view").ariaBusy = isShowing = true;
  await showAt(iso(time), asked).catch((error) => {
    [seenAt, $("total").textContent, $("moment").textContent, $("doubt").textContent] = [null, "", "", wordsFor(error)];
    drawView({ slots: [] });
    if (mayPass(error)) retries.add(show);
  });
  $("view").ariaBusy = isShowing = false;
  if (time !== sliderTime() || asked !== question) show();
}

/** What was typed, or nothing if that is a word which the placeholder offers for it. */
function typedIn(id, word) {
  const text = $(id).value.trim();
  return text.toLowerCase() === word ? "" : text;
}

/** A browser would read a time with no zone as local, where all that is shown is UTC. */
function timeIn(id, otherwise) {
  const text = typedIn(id, $(id).placeholder);
  const ms = !text ? otherwise : /:\d\d(\.\d+)?(Z|[+-]\d\d:\d\d)$/i.test(text) ? Date.parse(text) : NaN;
  if (Number.isNaN(ms)) throw new RangeError(`Write "${id}" with its zone, as in ${iso(otherwise)}`);
  return ms;
}

async function ask() {
  try {
    await poll();
    const [from, until] = [timeIn("from", Date.parse(status.first.seen_at)), timeIn("until", now)];
    if (from > now) throw new RangeError(`"from" is in the future: by the archive's clock it is ${iso(now)}`);
    if (until < from) throw new RangeError(`"until" is before "from", which is ${iso(from)}`);
    question = { field: $("field").value.trim(), slots: typedIn("slots", "all"), from, until: Math.max(from + 1, Math.min(until, now)) };
  } catch (error) {
    if (!(error instanceof RangeError) && mayPass(error)) retries.add(ask);
    return void ($("range").textContent = wordsFor(error));
  }
  const wasAtEnd = $("time").max === "" || sliderTime() === Number($("time").max);
  Object.assign($("time"), { min: question.from, max: question.until });
  if (wasAtEnd) $("time").value = question.until;
  [$("start").textContent, $("end").textContent] = [iso(question.from), iso(question.until)];
  await Promise.all([plot(), show()]);
}

function drawState(state, tone, summary) {
  [$("state").textContent, document.body.dataset.tone, $("summary").textContent] = [state, tone, summary];
}

async function poll() {
  const answer = await get("/v1/status");
  status = await answer.json();
  now = Math.max(Date.parse(answer.headers.get("Date")) || Date.now(), Date.parse(status.last?.seen_at) || 0);
  const { recording, warnings, views } = status;
  const tone = !recording ? "bad" : warnings.length ? "warn" : "good";
  drawState(recording ? "Recording" : "Not recording", tone, [`It has ${views.toLocaleString("en")} views.`, ...warnings].join(" "));
}

async function refresh() {
  try {
    await poll();
    $("login").hidden = true;
    document.querySelector("main").hidden = !status.first;
    if (status.first && !question) retries.add(ask);
    const due = [...retries];
    retries.clear();
    due.forEach((retry) => retry());
  } catch (error) {
    $("login").hidden = error.status !== 401;
    if (error.status === 401) drawState("Locked", "warn", token ? "That token is wrong." : "");
    else drawState("No answer", "bad", wordsFor(error));
  }
}

async function save() {
  const [at, answer] = [seenAt, await get("/v1/scan", { at: seenAt, slots: question.slots, proof: true })];
  const href = URL.createObjectURL(await answer.blob());
  element("a", { href, download: `view-${at.replaceAll(":", "")}.json` }).click();
  URL.revokeObjectURL(href);
}

function onSubmit(id, act) {
  $(id).addEventListener("submit", (event) => {
    event.preventDefault();
    act();
  });
}

onSubmit("question", ask);
onSubmit("save", () => seenAt && save().catch((error) => ($("doubt").textContent = wordsFor(error))));
onSubmit("login", () => {
  token = $("token").value.trim();
  refresh();
});
$("time").addEventListener("input", () => question && show());
for (; ; await new Promise((resolve) => setTimeout(resolve, STATUS_MS))) await refresh();
