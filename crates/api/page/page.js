// Polls /v1/overview and draws it. Whatever a node sends reaches the page only as text.

const POLL_MS = 500;
/** A large fleet's answer is large, so it is asked for less often. */
const POLL_MS_A_SLOT = 0.2;
const LATE_MS = 2000;
/** A guest may wait for a poll and for a scan before it answers. */
const GUEST_LATE_MS = 5000;
const SURVEY_MS = 5000;
const TREND_POINTS = 120;
/** A search lists this many at first, and can be asked for the rest. */
const FOUND_FIRST = 8;
const STATES = {
  fresh: "Under 1 s",
  recent: "Under 10 s",
  old: "Older",
  unsure: "Age unknown",
  empty: "Never written",
  unknown: "Not known here",
  gone: "Value lost",
  slow: "Slow",
  unheard: "Unheard",
  unable: "Cannot vote",
  shunned: "Ignored",
  lying: "Caught lying",
  retired: "Retired",
};
/** Only a voter knows these. */
const VOTERS_STATES = ["slow", "unheard", "unable", "shunned"];
const HEADLINES = {
  serving: "Serving",
  retired: "Retired",
  disk_hangs: "Disk hangs",
  empty_disk: "Empty disk",
  catching_up: "Catching up",
  no_quorum: "No quorum",
  timeout: "Timing out",
};

const $ = (id) => document.getElementById(id);
const main = document.querySelector("main");
const trends = { round: [], scans: [], updates: [] };
let token = null;
let chosen = null;
let isChoiceNew = false;
let slotCount = 0;
let sites = [];
let cells = [];
let layout = null;
let rounds = [];
let staleTimer = null;

/** Leaves equal text alone, so that a selection survives. */
function write(id, text) {
  if ($(id).textContent !== String(text)) $(id).textContent = text;
}

function element(tag, properties, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

const number = (value) => value.toLocaleString("en", { maximumFractionDigits: value < 10 ? 1 : 0 });

const pollMs = () => Math.max(POLL_MS, POLL_MS_A_SLOT * sites.length);

function span(ms) {
  const units = [[86_400_000, "d"], [3_600_000, "h"], [60_000, "min"], [1000, "s"]];
  const [size, unit] = units.find(([size]) => ms >= size) ?? [1, "ms"];
  return `${number(ms / size)} ${unit}`;
}

function drawHeader(state, tone, summary) {
  document.body.dataset.tone = tone;
  document.title = `${state} · Stillframe`;
  write("state", state);
  write("summary", summary);
}

/** Until the next answer. */
function drawStale(state, why) {
  clearTimeout(staleTimer);
  rounds = [];
  main.classList.add("lost");
  drawHeader(state, state === "Paused" ? "warn" : "bad", `What is shown is out of date: ${why}`);
}

/** With no value, the line ends. */
function drawTrend(name, value) {
  const trend = (trends[name] = value === undefined ? [] : [...trends[name], value].slice(-TREND_POINTS));
  const top = Math.max(...trend) || 1;
  const step = (TREND_POINTS - 1) / Math.max(trend.length - 1, 1);
  const points = trend.map((value, at) => `${at * step},${32 - (28 * value) / top}`);
  $(`${name}-trend`).setAttribute("points", points.join(" "));
}

function drawTiles({ status, state, round_in_roster: round }) {
  const { margin, members, quorum, roster } = status;
  const votes = status.kind === "voter";
  // A node that stands still can have heard each member lately, and yet no quorum in time.
  const isInDoubt = state === "no_quorum" && margin >= 0;
  write("margin", votes && !isInDoubt ? Math.abs(margin) : "–");
  write("margin-unit", !votes ? "only a voter knows" : isInDoubt ? "not known here" : margin < 0 ? "short of a quorum" : "more can fail");
  const lost = [status.unheard, status.not_voting, status.shunned, status.equivocators].flat();
  const counted = members - new Set(lost.filter((slot) => !status.retired.includes(slot))).size;
  write("heard", `${votes ? `${counted} of ${members} nodes count` : `${members} voters`} · quorum ${quorum}`);
  $("heard-bar").style.width = `${votes ? (100 * counted) / members : 0}%`;
  $("quorum-mark").style.left = `${(100 * quorum) / members}%`;

  const now = performance.now();
  // A node that catches up passes rounds that were made long ago.
  const isComparable = (seen) => seen.ready && seen.roster === roster && seen.round <= round && now - seen.at < 6 * pollMs();
  rounds = [...rounds.filter(isComparable), { roster, round, ready: status.ready, at: now }];
  const rate = (1000 * (round - rounds[0].round)) / Math.max(now - rounds[0].at, POLL_MS);
  write("round", round.toLocaleString("en"));
  write("round-rate", `${number(rate)} a second`);
  write("round-note", `Roster ${roster} · round trip ${span(status.round_trip_ms)}`);
  if (rounds.length > 1) drawTrend("round", rate);

  for (const kind of ["scans", "updates"]) {
    // Without a quorum nothing finishes, so the last waits are those of a better time.
    const waits = state === "no_quorum" ? null : status[kind];
    write(kind, waits ? number(waits.p99_ms) : "–");
    write(`${kind}-note`, waits ? `Median ${span(waits.p50_ms)} · the last ${waits.samples}` : state === "no_quorum" ? "None can finish" : "None in the last minute");
    drawTrend(kind, waits?.p99_ms);
  }
}

function statesOf({ status, slots }) {
  const byAge = (least, most) => (most < 1000 ? "fresh" : most < 10_000 ? "recent" : least >= 10_000 ? "old" : "unsure");
  const states = slots.map((slot) => (slot.lost && slot.seq !== null ? "gone" : slot.seq ? byAge(slot.age_min_ms, slot.age_ms ?? Infinity) : slot.seq === null ? "unknown" : "empty"));
  const voided = [...slots.keys()].filter((id) => slots[id]?.void);
  const { slow, not_voting: unable, shunned, equivocators, retired } = status;
  const unheard = [...status.unheard, ...status.unheard_followers];
  const lying = [...equivocators, ...status.light_equivocators, ...voided];
  for (const [state, ids] of Object.entries({ slow, unheard, unable, shunned, lying, retired })) ids.forEach((id) => (states[id] = state));
  return states;
}

function choose(id) {
  chosen = id;
  isChoiceNew = true;
}

/** A site's labels besides its name, such as "feeder 7". */
const tagsOf = (labels = {}) => Object.entries(labels).filter(([key]) => key !== "name").map((pair) => pair.join(" "));

/** Letters that Unicode does not split into a base and an accent. */
const FOLDED = { ø: "o", ł: "l", đ: "d", ð: "d", ħ: "h", ı: "i", æ: "ae", œ: "oe", ß: "ss", þ: "th" };

/** In lower case, with no accents. */
const plain = (text) => text.normalize("NFD").replace(/\p{M}/gu, "").toLowerCase().replace(/[^ -~]/gu, (letter) => FOLDED[letter] ?? letter);

/** Whether a field has a word of the query, which comes after `previous` if that is given. */
function hasWord([heading, value], word, previous) {
  const text = plain(value);
  const after = (part) => text.split(part).slice(1);
  // A number is not found in a longer one, so BAT-1 is not BAT-10.
  if (!/^(\p{sc=Latin}|\d+)$/u.test(word)) return after(word).some((rest) => !(/\d$/.test(word) && /^\d/.test(rest)));
  // Most sites have any letter or small number somewhere. So it must come after the same word as in the query, or stand alone.
  const fits = (next) => next === word || (/^\p{L}/u.test(word) && next?.startsWith(word));
  if (previous) return after(previous).some((rest) => fits(rest.match(/^(?:\p{L}*[^\p{L}\d]+)?(\p{L}+|\d+)/u)?.[1]));
  return heading !== "address" && (text.match(/\p{L}+|\d+/gu) ?? []).includes(word);
}

/** Lists the sites whose name, label, slot, address, host or region is the query. If there are none, those that have each of its words. */
function search(count = FOUND_FIRST) {
  const wordsOf = (text) => plain(text).match(/\S+/g) ?? [];
  const words = wordsOf($("query").value);
  /** Each with the heading under which a match is shown. */
  const fields = (id) => [["name", sites[id].name], ...sites[id].tags.map((tag) => [tag, tag]), ["slot", `${id}`], ["address", sites[id].address], ["region", sites[id].region]];
  const aliases = ({ name, address }, id) => [
    ...["slot", "node"].flatMap((kind) => [["slot", `${kind} ${id}`], ["slot", `${kind} ${id} (${name})`]]),
    ["address", address.replace(/^\[|]?:\d+$/g, "")],
  ];
  const wholeMatches = (id) => [...fields(id), ...aliases(sites[id], id)].filter(([, text]) => wordsOf(text).join(" ") === words.join(" "));
  const wordMatches = (id) => words.map((word, at) => fields(id).find((field) => hasWord(field, word, words[at - 1])));
  const listed = Object.keys(sites).map(Number);
  const named = words.length ? listed.filter((id) => wholeMatches(id).length) : [];
  const found = named.length ? named : listed.filter((id) => wordMatches(id).every(Boolean));
  const matched = (id) => [...new Set((named.length ? wholeMatches(id) : wordMatches(id)).map(([heading]) => heading))].join(", ");
  const isSlot = (id) => String(id) === words.at(-1);
  const spelt = (text) => text.normalize().toLowerCase().trim();
  const isSpelt = (id) => spelt([sites[id].name, sites[id].region, ...sites[id].tags].join(" ")).includes(spelt($("query").value));
  found.sort((a, b) => isSlot(b) - isSlot(a) || isSpelt(b) - isSpelt(a) || sites[a].isRetired - sites[b].isRetired);
  const wanted = new Set(found);
  cells.forEach((cell, id) => cell.classList.toggle("unwanted", !wanted.has(id)));
  const label = (id) => [id, sites[id].name, sites[id].address, sites[id].region, ...(sites[id].isRetired ? ["retired"] : [])].filter((part) => part !== "").join(" · ");
  const item = (id) => element("li", {}, element("button", { onclick: () => choose(id) }, label(id), element("span", { className: "note" }, ` matches ${matched(id)}`)));
  const typed = /^(?:slot |node )?(\d+)$/.exec(words.join(" "))?.[1];
  const unlisted = typed < slotCount && !sites[+typed] ? [element("li", {}, element("button", { onclick: () => choose(+typed) }, `Show slot ${+typed} and its neighbours`))] : [];
  const rest = words.length && found.length > count ? [element("li", {}, element("button", { onclick: () => search(Infinity) }, `List all ${number(found.length)}`))] : [];
  $("found").replaceChildren(...unlisted, ...found.slice(0, words.length ? count : 0).map(item), ...rest);
  write("found-note", words.length ? `${found.length} of ${listed.length} found${listed.length < slotCount ? `. Find the rest of the ${number(slotCount)} by their slots` : ""}` : "");
}

const titleOf = (id) => (sites[id].name ? `Slot ${id} (${sites[id].name})` : `Slot ${id}`);

/** Makes a button for each slot, grouped by region. Followers and light sites have groups of their own. */
function layOut(slots) {
  cells = slots.map((_, id) => element("button", { className: "slot", onclick: () => choose(id) }, id));
  cells.forEach((cell, id) => cell.classList.toggle("light", slots[id].light && !slots[id].follower));
  const heading = ({ region, light, follower }) => [follower ? "Followers" : light && "Light sites", region].filter(Boolean).join(" · ");
  const regions = [...Map.groupBy(cells.filter(Boolean), (cell) => heading(slots[cell.textContent]))];
  const group = ([region, members]) =>
    element("section", {}, element("h3", { hidden: regions.length < 2 }, region), element("div", {}, ...members));
  $("map").replaceChildren(...regions.map(group));
  $("map").dataset.size = slots.length <= 24 ? "large" : slots.length <= 160 ? "medium" : "small";
  search();
}

function drawMap({ status, slots }, states) {
  sites = slots.map(({ address, region, light, follower, labels }, id) => ({ address, region, light, follower, name: labels?.name ?? "", tags: tagsOf(labels), isRetired: states[id] === "retired" }));
  const wanted = JSON.stringify(sites);
  if (layout !== wanted) layOut(slots);
  layout = wanted;
  const hasNotes = $("map").dataset.size === "large";
  cells.forEach((cell, id) => {
    const { age_min_ms: least, age_ms: most } = slots[id];
    const bound = () => (most === null || least >= 10_000 ? `≥ ${span(least ?? 0)}` : `≤ ${span(most)}`);
    // Among thousands of cells, only those that change may be touched.
    if (hasNotes) cell.dataset.note = ["empty", "unsure", "gone"].includes(states[id]) || least === null ? STATES[states[id]] : bound();
    if (cell.ariaPressed !== String(id === chosen)) cell.ariaPressed = id === chosen;
    if (cell.dataset.state === states[id]) return;
    cell.dataset.state = states[id];
    cell.title = cell.ariaLabel = `${titleOf(id)}: ${STATES[states[id]]}`;
  });
  const key = ([state, name]) => {
    const swatch = element("i", { className: "slot" });
    swatch.dataset.state = state;
    const count = states.filter((other) => other === state).length;
    return element("li", {}, swatch, name, element("b", {}, count));
  };
  const isCounted = (state) => (state === "gone" ? states.includes(state) : status.kind === "voter" || !VOTERS_STATES.includes(state));
  const listed = Object.entries(STATES).filter(([state]) => isCounted(state));
  $("legend").replaceChildren(...listed.map(key));
}

/** Changes only the space between tokens, since parsing would round numbers and drop repeated keys. */
function indented(text) {
  try {
    JSON.parse(text);
  } catch {
    return text;
  }
  let depth = 0;
  const newline = (step) => `\n${"  ".repeat(Math.min((depth += step), 8))}`;
  return text.replace(/"(?:[^"\\]|\\.)*"|\{\}|\[\]|[{}[\],:]|\s+/gs, (piece) => {
    if (piece === "{" || piece === "[") return piece + newline(1);
    if (piece === "}" || piece === "]") return newline(-1) + piece;
    return piece === "," ? piece + newline(0) : piece === ":" ? ": " : piece.trim();
  });
}

/** Text as it is, but with invisible characters spelt out. Anything else in hex. */
function readable(base64) {
  const bytes = Uint8Array.from(atob(base64), (byte) => byte.charCodeAt(0));
  try {
    const text = indented(new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(bytes));
    return text.replace(/(?![\n\t]|\r\n)[\p{Cc}\p{Cf}]/gu, (odd) => `\\u{${odd.codePointAt(0).toString(16)}}`);
  } catch {
    const hex = Array.from(bytes.subarray(0, 256), (byte) => byte.toString(16).padStart(2, "0"));
    return hex.join(" ") + (bytes.length > 256 ? " …" : "");
  }
}

function drawSlot({ status, state, slots, chosen: shown }, states, id) {
  const slot = slots[id];
  const isKnown = slot.seq !== null;
  const heard = [...VOTERS_STATES, "lying", "retired"].includes(states[id]) ? STATES[states[id]] : slot.follower ? "Follower" : slot.light ? "Light site" : status.kind === "voter" ? "Heard" : "Voter";
  const least = span(slot.age_min_ms ?? 0);
  const between = (most) => (most === least ? `About ${most} ago` : `Between ${least} and ${most} ago`);
  const age = slot.age_ms === null ? `Unknown, but at least ${least} ago` : between(span(slot.age_ms));
  const name = `${titleOf(id)}${id === status.slot ? " · this node" : ""}`;
  if ($("slot-name").textContent !== name) $("slot-value").scrollTo(0, 0);
  write("slot-name", name);
  write("slot-state", heard);
  write("slot-age", slot.seq ? age : isKnown ? "Never" : STATES.unknown);
  write("slot-why", isKnown ? "" : state === "serving" ? "This node could not fetch it in time." : "This node has no view of it yet.");
  write("slot-seq", slot.seq?.toLocaleString("en") ?? "–");
  const size = isKnown ? `${number(slot.bytes)} ${slot.bytes === 1 ? "byte" : "bytes"}` : "–";
  write("slot-size", slot.void ? "Void: its key signed two values for one seq" : slot.lost && isKnown ? "None: a restart lost its newest value" : size);
  write("slot-address", slot.address || "Only dials out");
  write("slot-region", slot.region);
  write("slot-labels", tagsOf(slot.labels).join(" · ") || "–");
  $("slot-doubt").hidden = state === "serving" || !isKnown;
  write("slot-value", readable(shown?.value ?? ""));
  // On a phone it lies below the map.
  if (isChoiceNew && id === chosen) {
    isChoiceNew = false;
    $("slot").scrollIntoView({ block: "nearest" });
  }
}

function draw(overview, asked) {
  const { status, state } = overview;
  // A large fleet lists only some slots, and the rest are holes.
  overview.slots = overview.slots.reduce((all, it, at) => ((all[it.slot ?? at] = it), all), []);
  slotCount = status.slots;
  const tone = state !== "serving" ? "bad" : status.warnings.length ? "warn" : "good";
  const isDemoted = state === "retired" && overview.slots[status.slot]?.light && !status.retired.includes(status.slot);
  drawHeader(isDemoted ? "Demoted" : HEADLINES[state], tone, status.summary);
  // A retired node hears from no one, so all that it could show is out of date.
  main.hidden = state === "retired";
  drawTiles(overview);
  write("version", `Stillframe ${status.version}, wire version ${status.wire_version}.`);
  const troubles = status.warnings.length || state === "serving" ? status.warnings : [status.summary];
  $("warnings").replaceChildren(...troubles.map((warning) => element("li", {}, warning)));
  $("calm").hidden = troubles.length > 0 || status.kind !== "voter";
  $("trouble").hidden = troubles.length === 0 && status.kind !== "voter";
  $("fleet").hidden = status.kind !== "voter";
  const states = statesOf(overview);
  if (!overview.slots[asked]) chosen = status.kind === "observer" ? 0 : status.slot;
  drawMap(overview, states);
  if (overview.slots[asked]) drawSlot(overview, states, asked);
}

const ask = (path) => fetch(path, { headers: token ? { Authorization: `Bearer ${token}` } : {}, signal: AbortSignal.timeout(5000) });

const drawSilent = () => drawStale("No answer", "the node does not answer.");
const drawPaused = () => drawStale("Paused", "a hidden tab asks for nothing.");

async function refresh() {
  const [shown, asked] = [token, chosen];
  const response = await ask(`/v1/overview${asked === null ? "" : `?slot=${asked}`}`);
  const body = await response.json();
  // The answer says nothing about a token that was typed meanwhile.
  if (shown !== token) return;
  clearTimeout(staleTimer);
  $("login").hidden = response.status !== 401;
  $("metrics-link").hidden = response.status === 401;
  if (response.status === 401) {
    main.hidden = true;
    return drawHeader("Locked", "warn", token ? "That token is wrong." : "");
  }
  if (!response.ok) return drawStale("No answer", body.message);
  main.classList.remove("lost");
  draw(body, asked);
  staleTimer = setTimeout(() => (document.hidden ? drawPaused() : drawSilent()), pollMs() + (body.status.kind === "voter" ? LATE_MS : GUEST_LATE_MS));
}

/** Sites in trouble come first. */
function drawFollowers(followers, slow) {
  const row = ({ slot, region, labels, gateways, upstream, lag }) => {
    const state = upstream !== null ? "Following" : gateways.length ? "Not fed" : STATES.unheard;
    const texts = [slot, labels.name, region, state, gateways.join(", ") || null, upstream, lag];
    return element("tr", { className: upstream === null ? "troubled" : "" }, ...texts.map((text) => element("td", {}, text ?? "–")));
  };
  const behind = ({ upstream, lag }) => (upstream === null ? Number.MAX_VALUE : lag);
  $("follower-rows").replaceChildren(...followers.toSorted((a, b) => behind(b) - behind(a)).map(row));
  $("followers").hidden = !followers.length;
  $("should-follow").textContent = `These voters cannot keep the rounds' pace: ${slow.join(", ")}. If that lasts, make them followers.`;
  $("should-follow").hidden = !slow.length;
}

function drawFleet({ sites, followers = [] }) {
  const states = { voting: "Voting", not_voting: STATES.unable, ...STATES };
  const time = (ms) => (ms == null ? null : span(ms));
  const wire = (word) => word && [...new Set(word.wire_versions)].join(" to ");
  const row = ({ slot, address, region, labels, state, cause, answer_ms, own_word: word }) => {
    const said = [word?.lag, time(word?.round_trip_ms), time(word?.sync_ms), word && `${word.paused_percent}%`, word?.version, wire(word)];
    const texts = [slot, labels?.name ?? address, region, states[state], cause, time(answer_ms), ...said];
    return element("tr", { className: isWell({ state, cause }) ? "" : "troubled" }, ...texts.map((text) => element("td", {}, text ?? "–")));
  };
  const isWell = ({ state, cause }) => state === "voting" && !cause;
  $("fleet-rows").replaceChildren(...sites.toSorted((a, b) => isWell(a) - isWell(b)).map(row));
  drawFollowers(followers, sites.filter((site) => site.should_follow).map((site) => site.slot));
}

/** Each survey sends a message to every voter, so there is none unless the table is open. */
async function survey() {
  // Old rows would pass for live ones when the table is next seen.
  if (!$("fleet").open || document.hidden) return drawFleet({ sites: [] });
  const fail = () => {
    drawFleet({ sites: [] });
    $("fleet-rows").append(element("tr", {}, element("td", { colSpan: 12 }, "The node could not survey the sites.")));
  };
  await ask("/v1/fleet").then((response) => response.json()).then(drawFleet).catch(fail);
}

$("fleet").ontoggle = survey;
setInterval(survey, SURVEY_MS);

/** When the period begins, in UTC, if the pool has a calendar and a date can hold that. Otherwise its number. */
function periodName(period, seconds) {
  const start = new Date(seconds ? period * seconds * 1000 : NaN);
  return start.getUTCFullYear() <= 9999 ? start.toISOString().replace("T", " ").replace(/(:00)?\.000Z$/, " UTC") : `${period}`;
}

function poolRow({ name, limit, sites, period_seconds: seconds, doubts, usage }) {
  const open = doubts.filter((doubt) => doubt.free_from === null).length;
  const cell = (text) => element("td", {}, text ?? "–");
  const figures = ({ from, until, fullest, peak_percent: percent, blocked, oversold }) => [
    from === null ? null : `${periodName(from, seconds)} to ${periodName(until, seconds)}`,
    fullest && periodName(fullest.period, seconds),
    fullest ? `${number(fullest.sold)} of ${number(fullest.limit)}` : "Nothing",
    `${percent}%`,
    blocked,
    oversold,
  ];
  const use = usage ? figures(usage).map(cell) : [element("td", { colSpan: 6 }, "This node does not hold every site's bids, so ask a voter.")];
  return element("tr", { className: open || usage?.blocked || usage?.oversold ? "troubled" : "" }, ...[name, number(limit), sites].map(cell), ...use, cell(open));
}

/** Each look takes a scan, so there is none unless the table is open. */
async function lookAtPools() {
  if (!$("pools").open || document.hidden) return $("pool-rows").replaceChildren();
  const say = (text) => [element("tr", {}, element("td", { colSpan: 10 }, text))];
  const rows = ({ pools }) => (pools.length ? pools.map(poolRow) : say("The roster has no pool."));
  $("pool-rows").replaceChildren(...(await ask("/v1/pools").then((response) => response.json()).then(rows).catch(() => say("The node could not read the pools."))));
}

$("pools").ontoggle = lookAtPools;
setInterval(lookAtPools, SURVEY_MS);

$("login").onsubmit = (event) => {
  event.preventDefault();
  token = $("token").value.trim();
};

$("query").oninput = () => search();
$("search").onsubmit = (event) => {
  event.preventDefault();
  $("found").querySelector("button")?.click();
};

// A link cannot carry the token.
$("metrics-link").onclick = $("metrics-link").onauxclick = async (event) => {
  if (!token || event.button > 1) return;
  event.preventDefault();
  write("metrics-text", await ask("/metrics").then((response) => response.text()).catch((error) => error.message));
  $("metrics").showModal();
};

// A hidden tab's timers may be minutes late.
document.onvisibilitychange = () => document.hidden && drawPaused();

for (;;) {
  if (!document.hidden) await refresh().catch(drawSilent);
  await new Promise((resume) => setTimeout(resume, pollMs()));
}
