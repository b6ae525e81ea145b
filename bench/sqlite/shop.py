"""A shop in Django, with the manual's settings. `web.py` runs it under gunicorn, on the database in DATABASE."""

import os
import sqlite3

from django.conf import settings
from django.core.wsgi import get_wsgi_application
from django.db import models, transaction
from django.http import HttpRequest, HttpResponse
from django.template import Context, Engine
from django.urls import path

loader = sqlite3.connect(":memory:")
loader.enable_load_extension(True)
loader.load_extension(os.environ["EXTENSION"])

settings.configure(
    ALLOWED_HOSTS=["127.0.0.1"],
    ROOT_URLCONF=__name__,
    DATABASES={"default": {
        "ENGINE": "django.db.backends.sqlite3",
        "NAME": os.environ["DATABASE"],
        "OPTIONS": {"transaction_mode": "IMMEDIATE", "timeout": 30},
    }},
)
application = get_wsgi_application()

PAGE = Engine().from_string(
    "{{ customer.name }}:{% for order in orders %} <li>{{ order.product.name }} {{ order.boxes }}{% endfor %}"
)


class Customer(models.Model):
    name = models.TextField()

    class Meta:
        app_label = "shop"


class Product(models.Model):
    name = models.TextField()

    class Meta:
        app_label = "shop"


class Order(models.Model):
    customer = models.ForeignKey(Customer, models.CASCADE)
    product = models.ForeignKey(Product, models.CASCADE)
    boxes = models.IntegerField()
    note = models.TextField()

    class Meta:
        app_label = "shop"


def orders(request: HttpRequest, customer: int) -> HttpResponse:
    """Shows a customer's latest orders, or adds one."""
    if request.method == "POST":
        with transaction.atomic():
            Order.objects.create(customer_id=customer, product_id=1, boxes=1, note="")
        return HttpResponse(status=201)
    latest = Order.objects.filter(customer_id=customer).select_related("product").order_by("-id")[:20]
    return HttpResponse(PAGE.render(Context({"customer": Customer.objects.get(id=customer), "orders": latest})))


urlpatterns = [path("<int:customer>", orders)]
