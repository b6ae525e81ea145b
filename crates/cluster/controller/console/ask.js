// Questions to the controller. The token lives in this tab alone, and is sent nowhere else.

const TOKEN = "tidewell-token";
const PERIOD_MS = 1000;
const PATIENCE_MS = 5000;

export const token = {
  get: () => sessionStorage.getItem(TOKEN),
  set: (text) => sessionStorage.setItem(TOKEN, text),
  forget: () => sessionStorage.removeItem(TOKEN),
};

/** The answer, or else an error whose `code` is the controller's, if it gave one. */
export async function ask(path) {
  const response = await fetch(path, {
    headers: token.get() ? { authorization: `Bearer ${token.get()}` } : {},
    redirect: "manual",
    signal: AbortSignal.timeout(PATIENCE_MS),
  }).catch(() => {
    throw new Error("The controller does not answer");
  });
  if (response.type === "opaqueredirect") {
    // Another controller leads now, and this one will send the page there.
    location.reload();
    throw new Error("Another controller leads");
  }
  const body = JSON.parse(await response.text(), keepLargeNumbers);
  if (!response.ok) throw Object.assign(new Error(body.message), { code: body.code });
  return body;
}

/** Positions and page numbers have 64 bits, and a number of JavaScript only 53. */
function keepLargeNumbers(_, value, context) {
  return value > Number.MAX_SAFE_INTEGER && typeof value === "number" && context
    ? BigInt(context.source)
    : value;
}

/**
 * Asks for `path()` every second while the tab can be seen, unless that is null. Returns a function
 * that asks again at once. An answer that a later question has overtaken is dropped.
 */
export function watch(path, onAnswer, onError) {
  let latest = 0;
  let timer;
  async function again() {
    const own = ++latest;
    clearTimeout(timer);
    const wanted = document.hidden ? null : path();
    try {
      const answer = wanted && (await ask(wanted));
      if (answer && own === latest) onAnswer(answer);
    } catch (error) {
      if (own === latest) onError(error);
    }
    if (own === latest) timer = setTimeout(again, PERIOD_MS);
  }
  timer = setTimeout(again);
  return again;
}
