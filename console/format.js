// Numbers, times and lists, as a person would write them.

const LOCALE = "en-GB";

export const NOTHING = "–";
export const whole = (number) => Math.round(number).toLocaleString(LOCALE);
export const percent = (share, digits = 1) =>
  Number.isFinite(share) ? `${(100 * share).toFixed(digits)}%` : NOTHING;
export const range = (least, most) =>
  least === most ? percent(least) : `${percent(least)} – ${percent(most)}`;
export const roundPercent = (share) => `${Number((100 * share).toPrecision(10))}%`;
export const milliseconds = (ms) => (ms === null ? NOTHING : `${ms.toFixed(ms < 10 ? 1 : 0)} ms`);
export const list = (names) => new Intl.ListFormat(LOCALE).format(names);
export const plural = (count, noun) => `${whole(count)} ${noun}${count === 1 ? "" : "s"}`;
export const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);

export const moment = (unixMs) =>
  new Date(unixMs).toLocaleString(LOCALE, {
    day: "numeric",
    month: "short",
    hour: "2-digit",
    minute: "2-digit",
  });

export function duration(ms) {
  const seconds = Math.max(0, Math.round(ms / 1000));
  if (seconds < 100) return `${seconds} s`;
  return seconds < 6000 ? `${Math.round(seconds / 60)} min` : `${Math.round(seconds / 3600)} h`;
}

/** The least of 1, 2, 5, 10, 20… times a power of ten that is at least `number`. */
export function roundUp(number) {
  const power = 10 ** Math.floor(Math.log10(number));
  return [1, 2, 5, 10].map((step) => step * power).find((round) => round >= number);
}
